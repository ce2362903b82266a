# B890: errors printed the password of a URL

**How it showed.** It was found by a model that tested the guards. `tappet node URL`, `tappet upgrade URL` and `--listen URL` all quoted the whole URL.

**Cause.** The parser of commands and flags quotes any argument that it refuses. Only `UseURL` took care not to.

**Fix.** `main` hides the user and the password of each argument in the error that it prints.

**Test.** `TestNoErrorShowsThePasswordOfAURL` in `cmd/tappet`.

**Cost.** None.
