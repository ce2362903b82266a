# B1124: an import wrote a value or an expiry that the source never had

**How it showed.** A model that tested the import had seats cycle through held, sold and absent at the source. The target got seats that were empty strings.

**Cause.** A page and its `PTTL` were pipelined, and the source serves other clients wherever a packet ends. `GETRANGE` gives an empty string for an absent key, and `PTTL` then saw the next hold. A hold could get a sale's lack of expiry in the same way.

**Fix.** The expiry is read before and after each page, and the key counts as changed unless the two agree. An empty string is read again with `GET`, which tells it from an absent key.
`MULTI` would be simpler, but the documented ACL rules for the source allow neither that nor a script, and no command that they allow gives a value together with its expiry. To read every key twice would leave a busy counter without any copy.

**What is left.** The expiry could change just before the page and change back just after it. That needs the source to break off at both places, which are one short command apart. The check then compares the key again.

**Test.** `importer.TestAReadingGivesOnlyWhatTheSourceHad`.

**Cost.** Each page takes one more `PTTL`, and an empty string one more round trip.
