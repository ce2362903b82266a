# B2410: `tappet dev` failed in a shell that had exported a login

**How it showed.** The page on setup has the operator export `TAPPET_LOGIN`. In that shell, `tappet dev` ended with `tls: first record does not look like a TLS handshake`. Nothing was lost. A model found it by following the manual.

**Cause.** `dev`, `demo` and `torture` found their clusters by running `tappet init`, which inherited the variable, and so spoke TLS to nodes that have no credentials.

**Fix.** The commands that a lab cluster runs no longer inherit that variable. If an operator's own command gets that error, it now says to leave the login out.

**Test.** `tools.TestDevIgnoresTheLoginOfAnotherCluster` failed without either part.
