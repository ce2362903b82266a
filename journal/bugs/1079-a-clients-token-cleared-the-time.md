# B1079: a client's wrongly dated token made the forwarder forget the time

**How it showed.** A model that tested the proxy found that one client with a wrong clock, and `ONCE` tokens of its own, brought [B832](832-proxy-takes-the-wrong-clock.md) back for the others.

**Cause.** The forwarder forgot the last known time whenever a token was refused for its date, whoever had dated it.

**Fix.** Only the refusal of one of its own tokens does that.

**Test.** `dispatch.TestOnlyARefusalOfItsOwnTokenMakesAForwarderForgetTheTime`. The case on real processes was not run again.

**Cost.** None.
