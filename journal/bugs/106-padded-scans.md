# B106: a reader's padded `SCAN`s hold up others' large writes

**How it showed.** Found by an independent tester of the network code, and traced by another. Four connections looped `SCAN`s that were padded to 8 MB. At round trips of 20 ms, another client's 600 writers of 16 KiB
then waited a median of 8.5 s, and up to 15.7 s, against 0.09 s without them (P62). No write failed.

**Cause.** A command weighs its bytes in the window for large ones, though a `SCAN`'s reach no link and no log. It holds that while it asks each group in turn, and others pass only one in 25 ms.

**Still open.** `front.TestAPaddedScanDoesNotFillTheLargeWindow` is marked; it shows the cause, and not the wait.

**A trial** that weighs a command without keys by its row alone brought the median to 0.10 s, in one run. It is not taken yet, as the window is also what bounds the memory of many such commands, and that was not tried.
Nor does it touch a neighbour: four connections of 8 MB `MSET`s to one group held other groups' writes for up to 6.4 s.
