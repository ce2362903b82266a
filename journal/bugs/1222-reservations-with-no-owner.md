# B1222: keys stayed reserved for a request that had ended

**How it showed.** A model that tested the fix of B1115 had 24 clients send `MSET` and `MGET` over 40 keys. In 6 s, 259 succeeded and 9 were `UNCERTAIN`. Before that fix, 945 succeeded and none failed.

**Cause.** A reservation ended only when its request ran, or after 500 ms. A loan that was called off, or a request that was answered without running, left it behind.

**Fix.** Both now end it.

**Test.** `group.TestALoanThatIsCalledOffEndsItsReservation`.

**Cost.** None is known.
