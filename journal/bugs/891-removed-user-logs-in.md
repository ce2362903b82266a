# B891: a removed user could log in while the certificate was damaged

**How it showed.** It was found by a model that tested the guards. While `node.pem` was damaged, a node ignored a sound `users` file too.

**Cause.** The three files were taken up together or not at all.

**Fix.** The users are reloaded apart from the certificates.

**Test.** `security.TestAUserIsRemovedThoughTheCertificateIsDamaged`.

**Cost.** None.
