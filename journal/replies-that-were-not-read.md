# Replies that were written, and calls that had not ended

[spec/patience.md](../spec/patience.md) has the rule. This page says how [B1730](bugs/1730-a-reply-crosses-a-timeout.md) and [B1788](bugs/1788-a-pipeline-in-pieces-runs-twice.md) were fixed.

## The problem

In both, a resent pipeline ran twice at one forwarder, which took a call for ended once it had written the replies. We hoped that one sign from TCP would cure both. That was wrong.
In B1730 the client has not read the reply, and TCP shows it. In B1788 it usually has: it reads the first replies, times out on a later one, and closes cleanly. So the first is cured when the connection ends, and the second only when the copy comes.

## A reply that crosses the timeout

| Design | Verdict |
|---|---|
| Mark every slow pipeline whose connection ends. | A script that runs it twice would be refused every time. |
| Keep the closed connection for a round trip, and hold equal writes until a reset comes or not. | It is not needed. The packet that ends the input already says what had arrived. |
| Ask the kernel what is unacknowledged (`SIOCOUTQ`). | Chosen. It is asked only after a slow volley. |

That misses a reply which arrived and was not read. A plain `close` then sends only a reset, which we knew already. But TLS and `shutdown` end the input first, and the forwarder used to close before the reset came.
It now waits for 0.25 s. It must send nothing meanwhile, not even its own `close_notify`, since that would bring a reset from a client that had read everything.

## A pipeline in pieces

| Design | Verdict |
|---|---|
| Let a volley go on until a pause of 0.25 s. | A busy connection never pauses, so the start of the volley would not be that of the pipeline. |
| Mark the earlier volleys like the last. | Each caller that repeats a write would get needless errors. |
| Mark them, but refuse only a client that sends the next piece without waiting. | Chosen. Other callers are only delayed. |

To keep the earlier volleys' bytes would take 4 KiB for each busy connection, and hold few large pieces. Checksums take 32 bytes a piece.
One checksum cannot tell a shorter input from the start of a longer one, and would delay most of Sidekiq's pushes after a stall. So there are three, and the first covers the length of the job.

`BenchmarkOneWriteAtATime` has all that the rule does for a write, over 10,000 connections. It took 46 to 47 ns before. It took 150 to 162 ns at first, and 102 to 112 ns once empty inputs were spared their checksums. These are three runs each on a busy machine.

## What the simulator found

Its packets now say how many replies they acknowledge. It has clients that send in pieces or stand behind a load balancer, and ends that are stuck behind input. No volley is allowed a second run.
Of the first 1,100 seeds, three ran a write twice. Two were [B1831](bugs/1831-untaken-writes-ran-twice.md), and one was [B1830](bugs/1830-a-hidden-end-let-a-copy-run.md) with a pipeline in pieces.
Our first fix of B1831 ended every such copy only at a pause of 0.25 s, and the same seed then failed because the client's next call was refused. So marks count bytes, and time decides only if input was unread.
We then played 4,400 seeds in which every client had a timeout and most sent in pieces. One found that a short volley could use up the mark of a long one that had hardly been taken, which is part of B1831 too.
Three of 2,500 more found mistakes in the first version for pieces. A slow copy outlasted its marks. Equal pieces of different lengths were matched in the wrong order, so that the last had too little behind it, and each of its writes then waited for 0.25 s in turn.
So only the first piece of a copy now needs proof, each renews the marks, and a pipeline waits only once. One of 9,000 more showed that the slow copy of one long volley outlasted its mark too. None of the ordinary seeds had shown those.

## Real clients

Each client sent `INCR` and three `BLPOP`s of 0.4 s to a proxy, and a firewall dropped the last reply. The table says how often the `INCR` ran, before and after. These are single runs.
go-redis and ioredis resent by themselves. redis-py 4.3 and redis-rb 4.8 raised an error, and the program tried again. Later releases of those two were not tried.

| Client | Directly | With TLS | Through HAProxy |
|---|---|---|---|
| go-redis 9.24, redis-py, redis-rb or ioredis | 2, then 1 | 2, then 1 | 2, and still 2 |
| redis-rb beside a busy thread, which makes it send in pieces, with a timeout in the last | 1, then 1 | 2, then 1 | 1, then 1 |

Ruby's scheduler decides whether the first piece is answered in time, which is probably why the old build showed that bug only once. With no loss, each of the four ran the same pipeline twice in a row, with and without TLS, and got no error.

## A client that closes while it blocks

A client that closes during a `BLPOP`, in a pipeline that has written, makes an equal write get `UNCERTAIN` on a healthy cluster. That is real, and stays.
redis-py and go-redis apply their usual timeout to a pipeline that blocks, so one that has timed out sends the same bytes and the same end, and then resends. A lone equal write is refused too, since it may be the first piece of that copy.
