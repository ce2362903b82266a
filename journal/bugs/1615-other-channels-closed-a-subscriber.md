# B1615: messages on other channels closed a client that was subscribing

**How it showed.** A model that tested clients pipelined 3,000 `SUBSCRIBE`s while others published 10 MB a second. With no fault, it was closed after about 700, though nothing was published on its channels.

**Cause.** The fix of B1411 closes a slow subscription whose leader may have dropped one of its messages. The hub knew that only by slot.

**Fix.** It also remembers the latest 65,536 to 131,072 channels from which it has dropped messages. Beyond those it still goes by the slot.

**Test.** `front.TestAHubLacksNothingOfAQuietChannelInABusySlot` fails without the fix.

**Cost.** Each message takes one more write to a map when it is dropped, and the maps take up to about 5 MB.
