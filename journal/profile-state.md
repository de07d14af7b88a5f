# The state of a profile

**Problem.** Four files of a profile each had their own answer to a read-only directory: the user's state directory, a temporary file, a warning, or nothing. The supplied gateway unit has such a directory,
so its gateway forgot addresses, and a restart discarded its payments without consent.

**Design.** `StateDirectory` is resolved once for a session. New state goes beside the profile, or into `XDG_STATE_HOME` if that is read-only. A session reads both, and takes the greater height and the longer chain,
because permissions change. A height from the other directory cannot be lowered there, so each session applies the known restarts to it. What root creates gets the owner of its directory.

`change approve` runs as another user than the gateway, and cannot derive that user's directory.

| Option | Verdict |
| --- | --- |
| Make the unit's profile directory writable | Rejected: the gateway could then rewrite its tokens and keys, and installed units would not change |
| Refuse every profile without a record | Tried. It refused members that had never paid, also in a time repair that loses nothing |
| Have `init` write a record of height 0 | Rejected: a copy of that directory for a gateway would carry the stale record |
| Read the unit's directory and each `--gateway-state`, and ask for consent if a profile has no record | Kept. Consent is needed only if the restart may lose heights, the member's validator is not intact, and the profile is not the one beside `node.toml` |

**Remaining.** A read-only profile that holds an old record, and whose gateway keeps its state in another place than the unit's, still needs `--gateway-state`.
