# B951: `Desk.Watch` showed a seat as free that was still held

**How it showed.** A model that read the fix of B809 suspected it, and a test with a stand-in store showed it.

**Cause.** When one seat of a hold expired, the watcher freed every seat with the same value. But one of them may have been given a longer life.

**Fix.** It reads the train, and then the feed up to the same instant. Only a seat that the feed still has and the train lacks has expired.
A first fix freed any such seat whose value had changed. A model that read it saw that this would show a seat as expired that had been renewed and then sold.

**Test.** `booking.TestASeatThatOutlivesItsPartyIsNotShownAsFree`.

**Cost.** One read of the train, when the feed has told of only part of a party. That update then has all the changes up to the read.
