# B3077: a repeat was called a reuse after its user's limits had changed

**How it showed.** A model that checked a record of clients' requests found it. A user held a seat with a token, was given limits, and sent the same bytes again. It got `ERR this token was used with other arguments`, which promises that nothing was done.

**Cause.** The fingerprint in a retry record has the user's name only if the user has limits, so that such a user never gets another's reply. Any other fingerprint was taken for a reuse.

**Fix.** A fingerprint that differs is tried in its other form. If the record names this user, whose limits have since been lifted, it gets the first reply.
If the record names nobody and the user now has limits, nothing shows whose reply that is, so the answer is `UNCERTAIN`. To name the user in every record would have given the reply there too, but would refuse a client that repeats a write under a new login.
No stored form changes, and only a mismatch costs a second hash.

**Test.** `command.TestARepeatIsNoReuseAfterItsUsersLimitsHaveChanged`. A test in package `front` required the old error when a limited user repeats the token of one with no limits. It now requires `UNCERTAIN`, and still that the reply is not shown.
