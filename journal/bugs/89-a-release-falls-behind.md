# B89: in a go-redis pipeline, `MDELIFEQ` took effect after what followed it

**How it showed.** Found by an independent AI model that tested the clients. With the example's settings and a healthy cluster, a pipeline released a seat and read it. The read still showed the hold, 161 times in 200.

**Cause.** go-redis routes a command that it does not know by its first argument, which here is a count. So the release went to another node, got `MOVED`, and was resent after the rest had run.
The node that ran the read had seen nothing of the release, so it could not have waited. Wrapped in `ONCE`, the command was always routed rightly.

**Fix.** The example's settings tell go-redis where the keys are. The command's form is fixed by the interface. The reproducing script then showed 0 of 400.

**Test.** `TestAReleaseGoesStraightToItsSeatsNode`, in `examples/go-redis`.

**Cost.** None. A program that pipelines a bare `MDELIFEQ` through go-redis must copy the setting, which go-redis calls experimental.

**Review.** An independent AI model saw no stale read in 800 pipelines, with one key and with three.
