# B410: after a redirection, a busy connection got no replies for 250 ms

**How it showed.** At 100,000 commands a second on one connection, a client with an old map waited 250 ms for all of its replies, also those for other slots. No answer was wrong.

**Cause.** A `MOVED` bars its stream until the client pauses. To bring that pause about, the node held back every reply while there was more to read.
But it saw a pause only if one go of 100 µs took all that had come since the last, and a client that does not wait for replies sends more than that. So replies waited until 8 MB had gathered.

**Fix.** A bar costs nothing to a client that has been sent to the right node. So replies are now held back only once a request has been turned away for another reason, or with an address that is out of date,
or once a bar has stood for two ticks. A barred connection also gets a go of 400 µs, and is charged for it. What lifts a bar has not changed.

**Test.** `front.TestARedirectionHoldsNoReplyBack` fails without the fix.
