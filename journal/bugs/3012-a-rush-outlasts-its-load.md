# B3012: a storm of handshakes outlasts its rush

This bug is open. No fix has been tried. Its script needs an idle machine, and a rate that is tuned to it.

**How it shows.** A model that tested overload showed it on release 1.2.0. After 10 s of overload, plain addresses stay in a storm of timeouts and TLS handshakes, at a load that they had just served in milliseconds. In about two runs of three it was still going half a minute later, with a tenth to a quarter of all requests lost.

**Cause.** Timeouts cause new handshakes, which take the time that requests on open connections need.

**Test.** Its script is marked in [reported_test.go](../../internal/lab/e2e/open/reported_test.go).
