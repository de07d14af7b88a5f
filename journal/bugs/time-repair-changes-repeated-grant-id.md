# A restart that repaired the time gave a repeated grant another id

**Found by** a model-made tester. The repeated end of a released lock got `no_grant`, and the account was locked again.

**Cause.** The id covered the expiry's timestamp, which a repair changes for the same Unix time.

**Fix.** It covers only the key, the account, the grantee and the lock.

**Test.** `keyed_id_does_not_depend_on_the_timestamp_of_the_expiry`.
