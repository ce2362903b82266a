# B1953: an error printed a secret key

**Who found it.** A model that tested the archive from its manual. It was never in a release.

**How it showed.** With the secret key itself given to `--key-file` or `--encrypt-to`, the error quoted it, and so put it into a job's log. A key file with a space beside the key was refused, as if it had no key.

**Cause.** The parser of flags quotes a value that is refused, and age allows no spaces.

**Fix.** Errors hide secret keys as they hide passwords, and `--key-file` says that it needs a file. Spaces at the ends of a line are ignored.

**Test.** `restores.TestAPastedSecretKeyIsReadFromAFileAndNeverPrinted`.

**Cost.** None.
