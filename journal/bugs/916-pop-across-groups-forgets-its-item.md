# B916: a pop across groups forgets a large item

**Class.** This is lost data, and it takes an ordinary fault. It is a remainder of B703.

**Who found it.** A model that tested the fixes of scripts and of the proxy.

**How it showed.** A client sent `ONCE a token LMPOP 2 a b LEFT`, lost its connection, and resent it. The item of 6 kB had left `b`, which is in another group, and the resend got `UNCERTAIN`.

**The promise.** A token remembers a reply of up to 4 MiB if its write removes data.

**Cause.** `runOnce` in `internal/core/command/once.go` asks `Draft.Removes`, which looks only at the effects in its own group. Judging by the code, it misses a removal from a borrowed key.

**A possible fix.** Count removals from borrowed keys too, or keep the long reply of every write that changes a borrowed key.

## State

It is open, and no fix has been tried yet. `open.TestPopAcrossGroupsForgetsItsItem` shows it, and is marked as expected to fail.
