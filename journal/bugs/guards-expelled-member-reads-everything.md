# A removed member read all members' transfers

**Found** by a model-made tester at 798aa2b0. After `--remove-member` and `--freeze`, its key still made tokens that read every feed and balance.

**Cause.** Any transfer key of the epoch was admitted to every route.

**Fix.** A removed member gets a list of routes: submissions, certificates, and its own feed, lanes, requests, accounts and given grants. It loses payment files and dry runs, which read the payees' accounts, unless an operator admits its key as a reader. The Merkle path of its own account still has the unsalted hashes of its neighbours.

**Test:** `removed_member_empties_its_accounts_and_reads_only_its_own_on_every_route`.
