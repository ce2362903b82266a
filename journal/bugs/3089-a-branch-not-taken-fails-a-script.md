# B3089: a branch that is not taken fails a script

This bug is open. No fix has been tried.

**How it shows.** A model that tested scripts showed it on release 1.2.0. A script that reads one short undeclared key always gets the error about 4 MiB, because the home also borrows a large key of a branch that the script does not take.

**Cause.** The home also borrows the keys that an earlier run came to while it lacked others.

**Test.** Its script is marked in [reported_test.go](../../internal/lab/e2e/open/reported_test.go).
