# B96: the checker blamed a correct store for two recorders' joined files

**How it showed.** Found by an independent AI model that tested the operator's tools. One recorder finished, and one died with a write in flight. As two files the history was rightly inconclusive. Through `cat` it was *invalid*.

**Cause.** [B19](19-correct-store-blamed.md)'s fix takes a file's greatest watermark as its word on how complete it is. It never looked whether the file's own lines belied that, as `--follow` does.

**First fix.** Before it blames the store, the checker requires that no line was called before a watermark above it. Otherwise the input is unusable, and the error names the line. A valid verdict needs no such trust, and is given as before.

**Test.** `check.TestJoinedFilesOfTwoRecordersBlameNobody`.

**Cost.** A history with a true fault, whose lines were shuffled among its watermarks, now exits 2 and not 1. Delete its watermarks.

The model also saw that two Jepsen numbers which round to one double are taken as equal. So they are in Clojure, which wrote them; that is left.

**Review.** An independent AI model got the right exit status for 40 generated files. If the dead recorder's file comes first, and the other began after its last watermark, the joined file is just what one sound recorder could have written, and is still *invalid*.
`check.TestJoinedFilesOfRecordersThatRanInTurnBlameNobody` shows that.

## A worse bug beside it

Our advice was to give the files apart. But each `Recorder` counted time from its own start, so two files given apart made a correct store
invalid, and **a lost write valid**. "A valid verdict needs no trust" was the wrong guess: an order is only as good as the times that it respects.

## Second fix

- Every watermark names its recorder, and a file or stream with two is refused whatever its verdict would be. So is one that belies its watermarks.
- A Recorder's first line is in its file before its first call, so one that dies at once still shows that it was there.
- That line gives the wall time of its clock's zero. The checker shifts each file by that, and asks for `--clock-error` if the epochs differ.
  The Recorders of one process share a clock, which also mends `check.Ops` on two recorders' operations.
- `--follow` meets the seeming fault in the first file before it has seen the second. So it reads on until it has caught up with the writer, and only then blames.

| For several processes | |
|---|---|
| Refuse them | Sound, and 27 lines, but leaves a test with several clients no way to a verdict |
| Record Unix time | Needs no shifting, but such numbers lose their last digits in `jq` and JavaScript, and nothing would ask for a bound on the clocks |
| **An epoch on the first line** | Times stay small, and the checker knows when it relies on wall clocks. Chosen |

| For watermarks that name nobody | |
|---|---|
| Trust them | The joined file is byte for byte what one recorder writes of a faulty store, so the bug stays |
| Doubt only values that nobody wrote | Passes the test, but a delete in flight makes a false stale read just as well |
| **Inconclusive after the first watermark, unless `--one-recorder`** | It still names the lines and exits non-zero, and the cure is one field. Chosen |

**Cost.** Other people's recorders must add the field or the flag to get *invalid*. Following stops about 0.1 s later at a fault.
Our own tests had the joined file's very bytes as a case of "invalid", and a belied file as a case of "valid". The first now names its recorder, and the second must be refused.

**What remains.** Files with no watermarks say nothing of their recorders, and are taken at the format's word: whole, and on one clock.
Nothing can show that a file was left out, or that a pipe will get a second recorder's lines later.

**Tests.** Those of `check/recorders_test.go`.
