# B775: a script that had written could answer NOTDONE

**How it showed.** It was found by a model that tested commands and scripts. A script incremented a key and returned `NOTDONE`, on which clients are told to resend.

**Cause.** `defuse` had a list of its own of the codes on which clients resend, and nobody added `NOTDONE` to it. It also lacked `EXECABORT`, and did not count a published message as something done.

**Fix.** `reply.Refusals` lists the codes that mean "nothing was done; send it again", and `defuse` is built from it. The report also asked for a word boundary, so that `LOADING_BAY` would keep its case. We left that out, because a client may look only at how the error begins.

**Test.** `script.TestAScriptsErrorCannotPassForTheStores`.

**Cost.** None.
