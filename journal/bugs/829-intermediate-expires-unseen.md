# B829: Nothing warns before an intermediate certificate expires (`user-intermediate-expires-unseen.py`)

A model that tested the product as a new user found this on real processes of 0d1a02ad, and the lines of code below are those of that commit.
Its model-labelled class is "other promise", and it takes no fault.

Nothing warns before an intermediate certificate expires.

Other promise (an outage with no notice); plain use of your own authority, if it issues a certificate that outlasts its chain.

`node.pem` had a certificate of two years and an intermediate, as docs/security.md allows. With 22 s left on the intermediate, the metric behind both alerts said 730 days, and the log had no warning. Afterwards `tappet status` could not connect. A restarted node exited with "certificate signed by unknown authority", which hides the reason. It failed 3 of 3 runs. With the first certificate ending instead, the control passed.

`load` keeps only `identity.Leaf.NotAfter` (internal/net/security/node.go:140). By reading, the end of `ca.crt` is missed too, `Renew` does not stop at the authority's end (set.go:84), and the proxy's `--certificate` has no alert.

I would report the earliest end in the verified chain, and name the certificate that has expired.

## State

It is open, and no fix has been tried yet. `open.TestIntermediateExpiresUnseen` shows it, and is marked as expected to fail.
