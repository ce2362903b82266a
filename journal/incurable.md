# Bugs that are said to have no cure

A review argued that no server can cure B9, B970, B971 or B1614. A model that had written none of the code then tried to refute each argument.
This page is reasoning alone, but where it says that a design was built.

| Bug | Does the argument stand? | What a user should do |
|---|---|---|
| [B9](bugs/09-pipeline-order.md) | Yes | Use the proxy, or turn the client's resending off. |
| [B970](bugs/970-given-up-nodes-serve.md) | Yes | Erase the given-up nodes' directories before those machines start again. |
| [B971](bugs/971-half-a-journey.md) | Only as a choice between two losses | If whole writes matter more than recent ones, restore a backup and do not recover. |
| [B1821](bugs/1821-a-reply-is-lost-on-its-way.md), which is what remains of B1614 | Not for B1614, which is now fixed. It does for this | Take jobs with `BLMOVE` or a consumer group. |
| [B711](bugs/711-errors-harmed-job-queues.md) | Yes | Make jobs safe to run twice, and take them with `BLMOVE` or a consumer group. |
| [B1730](bugs/1730-a-reply-crosses-a-timeout.md), behind a load balancer | Yes, since a balancer may hold up any reply | Give long pipelines ample timeouts, or turn their retries off. |
| [B1788](bugs/1788-a-pipeline-in-pieces-runs-twice.md), beyond its limits | Yes, [after a trial of the cure](#the-cure-of-b1788-was-tried-and-the-argument-stands-after-all). Its limits can be moved, but to remove them refuses honest writes on a healthy cluster | Use a transaction, or turn retries off. |
| [B2043](bugs/2043-a-pop-takes-its-item-unseen.md) | It was [a choice](#b2043-a-pop-that-cannot-block-takes-its-item-unseen), which is [now made the other way](giving-back-any-pop.md). What is left stands | Take jobs with `LMOVE`, or give the pop a token. |
| [B2042](bugs/2042-a-clone-at-the-same-addresses.md) | [Yes](#b2042-a-clone-at-its-originals-addresses) | Give a staging cluster no right to write to the archive's place. |

## B9: a resent read sees the write that followed it

**The argument.** A client sends `GET k` and `INCR k`, gets no replies, and resends the `GET` on a new connection. The node gets the same bytes if the first client died and a second one reads `k`, and that one must see the `INCR`.

| Attempt | Why it fails |
|---|---|
| Refuse the second read. The argument overlooks this, and a forwarder does just that with a possible copy of a write. | The copy goes to a new leader, which cannot know whether the old one's replies arrived. It would have to refuse that host's reads after every such pipeline, for as long as any client's timeout, and then the client's next try would see the write. Correct clients on that host would be refused too. |
| Run the write only once the read's reply has left. | The client resends the whole pipeline if any of its replies is missing, so it reads again. A reply that has left may also never arrive. |
| Look ahead, and recognise the token of the resent write. | That needs a token, and the network may deliver the `GET` alone. The node must answer it, since a client that sent only a `GET` waits for that. |
| Announce forwarders as the cluster's addresses. | The forwarder's own node can fail, and the client then resends at another. |

**It stands.** Both commands are still under way when they swap, so each takes effect between its call and its reply. What breaks is only the order of a pipeline.

**What to do.** Use the proxy, where no failure of a node makes a client resend. Otherwise turn resending off, or put the read and the write into one script with a token, whose repeat gets the first reply.

## B970: nodes that were given up sell seats again

**The argument.** Given-up nodes that start behind a cut have the same disks, and get the same messages, as a lawful majority after a power cut. The lawful one must serve.

| Attempt | Why it fails |
|---|---|
| Let `recover` wait until a lease of the lost nodes has run out. | They are a majority, so they renew it among themselves. |
| Make every quorum meet every set that may be recovered from. | One survivor may be enough for a recovery, so a quorum would be all five nodes, and no failure would be tolerated. |
| Give the recovered cluster a new name, so that its clients refuse the old nodes. | That protects only clients that have the new URL. One that is cut off with the old nodes still buys from them, and every other client stops until it is reconfigured. |
| Have each node ask an outside service for permission. | That does cure it, but only by making the service one more member whose absence stops the cluster. When that is lost too, the same question returns. |

**It stands.** The only cure is to have no `recover`, and a restore into a new cluster has the same danger. The fence has to come from outside the cluster.

**What to do.** Power the lost machines off before you recover. Erase their data directories before `tappet` can start on them again, and do not let a service manager start it at boot. If you cannot reach them, take their addresses away from clients, in DNS, load balancers and firewalls.

## B971: a recovery keeps half of a write across groups

**The argument.** One part was only on disks that are gone, so nothing can bring it back, unless all groups go back to one earlier cut.

| Attempt | Why it fails |
|---|---|
| Keep the whole write in each of its groups, and redo the lost part. | The bug's page says that this needs unbounded room. That is the weaker objection, since a backup or an archive could bound it. But the part may rest on earlier writes that only the lost group had, such as the hold that a sale confirms. Redoing it alone makes a state that never was. |
| Undo the part that survived. | Later acknowledged writes in a healthy group may have read it, so they must go too, and then those that read them. That ends at a cut of the whole cluster. |
| Take every group back to such a cut. | This does cure it, and a restore does that today. It discards acknowledged writes of groups that lost nothing. |
| Say which writes are torn. | This is possible, if each group notes the other groups' log positions with its part. It would help an operator, but mends nothing. |

**It stands as a choice, and not as an impossibility.** Once a majority of a group's disks is gone, one can keep every write whole, or keep all that survived, but not both. `recover` chooses the second, and `restore` the first.

**What to do.** If whole writes matter more than recent ones, restore the last backup into a new cluster. Otherwise recover, and then compare the parts, which is easy if each holds the booking's id. Keys that share a `{tag}` are never torn.

## B1821: a reply is lost on its way to a worker

The review's argument was that a pop in doubt must either wait or risk its item. That did not stand for [B1614](bugs/1614-a-pop-commits-after-its-client-left.md), where the client has left long before the commit, and such an item is now [given back](pops-in-an-outage.md). This is what remains.

**The argument.** A server has written the reply, and then sees the connection end. The worker may have read the job and be running it, or may have closed with the reply unread. To put the job back would give it to two workers in the first case.
If the forwarder or node that holds the reply dies, the others likewise cannot know whether it had written that.

| Attempt | Why it fails |
|---|---|
| Go by TCP's acknowledgement. | It shows that the client's kernel has the reply, and not that the program has read it. A load balancer acknowledges for its client, and a missing acknowledgement may have been lost. |
| Take a reset for proof that the reply was unread. | A client or a load balancer may also reset a connection after it has read everything. |
| Give back a reply that crossed the client's end, and was then reset. | A client that stopped sending, read the reply and reset the connection looks the same. That is rare, so this would narrow the loss by a round trip, but it would give up the promise that no item goes to two clients. |
| Have the forwarder log that it is about to write the reply, or that it has. | It can die between the two steps, in either order. |
| Take the worker's next command as its receipt. | A worker that has the job may lose its connection before that, and the job would run twice. This is what `BLMOVE` offers, to programs that ask for it. |

**It stands,** and did [against a second model](#a-second-model-on-b711-b1730-b1788-and-b1821). Redis has the same loss.

Two cases inside it could be told apart, and [now are](giving-back-any-pop.md): a leader that never sent a dead forwarder the reply, and a client that hangs up within 150 ms of its command.
 [The specification](../spec/giving_back.md#limits) has the bounds on giving back.

**What to do.** Take jobs with `BLMOVE` or a consumer group, which keep a job until it is acknowledged. A worker that dies after a pop loses its job in any case.

## B711: a group forgets a write in doubt

**The argument.** A group cannot tell a forwarder that is cut off from one that is gone for good. Forwarders can vanish again and again, each with replies that it never confirmed, so a group that never forgot would grow without limit.
Once it has forgotten a write, it is in the same state whether or not that ran. Only `UNCERTAIN` is true of both histories, and a popped item is gone with its reply.

| Attempt | Why it fails |
|---|---|
| Keep more than 8 MiB, for longer than 15 minutes, or on disk. | That moves the limit. It also lets the replies of dead forwarders take room from live data. |
| Keep only the tokens, or a filter of them. | They grow without limit too, though more slowly. To know that a write ran does not give its reply, or a pop's item. |
| Give each forwarder a session with a bounded window, as Raft's clients have. | That bounds one forwarder's share, but not the number of dead ones. A session must expire, and its writes are then in doubt. |
| Put a forgotten pop's item back in its list. | The reply may have arrived, and only its confirmation been lost. The job would then run twice, which is what `BLMOVE` and consumer groups offer to those who want it. |
| Refuse new writes when the room is full. | One dead forwarder could then stop a group for good. |
| Look at the keys. | A worker may have taken the job, and any other write may have changed them. |

**It stands.** The same holds after `tappet recover`, where the entry that would tell may have been on the lost disks. Restarts, snapshots, splits, moves and merges [no longer make a group forget](awaited-tokens.md#in-snapshots-and-handoffs).

## B1730 and B1788: what is left of a resent pipeline

[Most of both was cured](replies-that-were-not-read.md), after their pages had called that too costly.

**B1730 behind a load balancer.** One that ends TCP connections acknowledges each reply itself. If its client then closes with the last reply on the way, the forwarder sees every reply acknowledged, a clean end, and the same pipeline again. We saw that with HAProxy.
A script that reads all its replies, and runs the same pipeline again, shows just the same.

| Attempt | Why it fails |
|---|---|
| Send something more, to provoke a reset. | The script has closed too. |
| Refuse the second run of every pipeline that took 0.85 s. | That does cure it, but fails such a script every time, to close a gap of one trip from the balancer. The forwarder cannot tell a balancer from a client, so it would fail everywhere. |
| Go by the silence before the last reply. | That is done, and covers clients that time each reply while the cluster stalls. A pipeline that is being served, or that blocks, has no such silence. |

A balancer that passes packets on hides nothing.

**B1788 beyond its limits.** Until the copy comes, the pieces of a pipeline look like separate calls, of which a connection may make any number. So to know every copy, a forwarder would have to remember all of them.
And a copy that pauses looks like a caller that waits for its reply, which must be answered in the end. Both limits are choices, at 32 bytes a piece for each connection and a delay of equal writes after a stall, and their author concluded that there must be some limit. A second model [disputed that](#b1788-does-not-stand), and a third [tried its cure](#the-cure-of-b1788-was-tried-and-the-argument-stands-after-all).

## A reply that is held up beyond its node

This is B1730 for a lone write. A node answers at once, but its load balancer stalls with the reply, and the client resends at any node. Every node gets the same bytes at the same times as if the client had read the reply and called again.
Errors, warnings and records at the leader all go by what some node saw, so none of them can tell the two apart. Only a token of the client's can. A node that itself stops is different, since it knows that it has not answered. That is [B1840](bugs/1840-a-frozen-node-warns-nobody.md), which is fixed for a node that freezes, and [B1841](bugs/1841-a-copy-outruns-its-warning.md), which is fixed for one that is killed.

## A second model on B711, B1730, B1788 and B1821

A model that had written neither the code nor these arguments tried again. It asked of each whether a server could avoid the loss or the double write, at a price that Tappet already pays elsewhere.
A needless `UNCERTAIN` after a stall is such a price, since B710 was cured with it. Only the attempt that became B1932 was built.

### B711 stands

| Attempt | What came of it |
|---|---|
| Forget a reply only when the 8 MiB are needed, and never by age. | Bounded memory does not require the 15 minutes, so that limit is a choice. Without it, dead forwarders' replies would stay for good, and travel with every snapshot. The limit on room would remain. |
| Give each forwarder credit for its writes in doubt, and refuse a new forwarder when none is left. | Nothing is forgotten, but enough crashes shut every forwarder out until an operator frees the credit. The operator then faces the same question. |
| Never answer a forgotten write, so that Celery cannot queue it again. | The client hangs for good, and a pop's item is gone all the same. |
| Keep a forgotten pop's item in a list of dead letters. | That list grows without limit, and nobody can say which of its jobs ran. |

### B1730 stands

| Attempt | What came of it |
|---|---|
| Learn of the balancer from the PROXY protocol or a setting, and refuse the second run of a slow pipeline only there. | This answers the objection that it "would fail everywhere", and a client that closes with a reset [pays that price already](bugs/1931-a-reset-passes-for-a-timeout.md). But it covers only slow pipelines. |
| Refuse it only if the first ended at a whole number of seconds, as timeouts do. | That guesses at the client, and misses a timeout of 1.3 s. |
| Refuse every write that equals one of the last few seconds, on a new connection. | Only this covers a quick reply that the balancer holds up. It would refuse a healthy cluster's `INCR`s from any client without a pool, and the balancer may hold a reply for longer. |

So the slow pipeline alone is a choice, but no choice closes the bug.

### B1788 does not stand

The argument was that a forwarder must remember every piece, and must answer a caller that pauses. But a forwarder that forgets can err on the safe side, and `UNCERTAIN` is an answer.

- **More than 32 pieces.** Each connection keeps a Bloom filter of the pieces that it has had to forget. Once it stalls or ends late, a write of that host and login which the filter may hold is treated as a piece. A full filter refuses too much for 3.5 s, and never too little.
- **A copy that pauses.** Refuse a write that equals a piece even if nothing follows it. An honest caller then gets one needless error for each mark, as it already does for the last volley.

Both cost errors only after a stall or a late end, though more of them than today, and RQ's repeated heartbeats would need care. That is a reason to weigh the cure, and not a proof that there is none.

### B1821 stands, with one case less

| Attempt | What came of it |
|---|---|
| Give back a reply whose end the kernel never took. | This works, since no client can have all of it. It is [B1932](bugs/1932-a-torn-reply-lost-its-items.md), which is fixed. |
| Give back a reply whose end was never acknowledged. | The acknowledgement may be what was lost. |
| Answer nobody who has closed their own half, even within 150 ms. | That ends `echo BLPOP q 1 \| nc`, and still loses a reply that crosses the end. |
| Let a forwarder that is stopped in an outage wait until the group is back, or save its items. | Its service manager kills it, and a proxy has no disk. It is then a forwarder that has died. |

## The cure of B1788 was tried, and the argument stands after all

A third model built [the sketch above](#b1788-does-not-stand), with a filter of 1 KiB, in the commit "Try refusing every write that may be an earlier piece" (`d30ae387`). "Drop the trial of refusing every possible piece" (`97f24c36`) removes it.
It does end the double write in `sim.TestAPipelineOfMorePiecesThanAreRemembered`, once the filter holds every write and not only the first of each piece. But the sketch was wrong to say that its errors need a stall.

**A copy that pauses.** Take two histories of a healthy cluster.

- A worker calls `INCR k` n times, and reads each reply. It then calls `BLPOP`, and is stopped a second later. Its successor calls `INCR k` n times.
- A client sends n times `INCR k` and a `BLPOP` as one pipeline, with pauses. It times out after a second, and resends that, with pauses.

The forwarder must answer the successor in the end, so let the pauses be as long as its answers take. It then gets the same bytes at the same times in both. It must either refuse the successor's n calls, or run n writes twice, and n has no bound.
To refuse only after a stall leaves this case as it is. It would also give a thread that has counted for an hour, and timed out once, an hour of errors.

**More pieces.** A pooled connection makes any number of different writes, and a pipeline may have begun at any of them. Once they far outnumber the bits that the forwarder keeps, it cannot tell most new writes from them.
So after any late end, it must at least delay nearly every write of that host to see whether more follows, and refuse every pipeline. More memory puts that point off, and does not remove it.

**The price.** Twelve threads of redis-rb 4.8 used a proxy and three nodes, each with a timeout of 1 s and a pause of 5 ms between calls. One more connection made about 2,100 writes, and then ended late. The table counts the others' calls in the next 2.5 s, as served and `UNCERTAIN`.
These are single runs, four at a time on three cores.

| That connection | The other threads' calls | Without the cure | With it |
|---|---|---|---|
| Closes during a `BLPOP`, on a healthy cluster | `SET` of a new key | 829 and 0 | 717 and 133 |
| | Sidekiq's push of a new job | 751 and 0 | 664 and 118 |
| | `INCR` of a counter that it had used | 37 and 0 | 0 and 1,249 |
| Times out in a stall of 1.3 s | `SET` of a new key | 865 and 0 | 591 and 393 |
| | Sidekiq's push of a new job | 798 and 0 | 0 and 934 |
| | `INCR` of a counter that it had used | 36 and 0 | 0 and 1,072 |

The filter was not yet full. In an earlier run, after 5,056 writes, it refused 58% of the new keys on the healthy cluster.
The table also shows what today's rule costs: the counter's calls each wait for 0.25 s while the marks last, so 37 were served where about 800 would have been.

**It stands as a choice.** Users would not accept that stopping a worker fails other workers' writes, for the sake of a client that takes seconds to send one pipeline. [B1931](bugs/1931-a-reset-passes-for-a-timeout.md) is the same choice made the other way, and no rule that we found ends both.

## A fourth model on B1788

A model that had written neither the code nor the section above tried to refute it. It built nothing.

| Attempt | What came of it |
|---|---|
| The two histories end differently, since a client that has not read its replies closes with a reset. | A pipelining client reads the n replies once it has sent everything, and times out only on the `BLPOP`. Both close cleanly. |
| Watch the client's TCP window, which shrinks while replies lie unread. | A few small replies do not move it, and a load balancer reads them at once. |
| Delay the reply to a suspect write by a random time. A caller that waits must follow that delay, and a pipeline cannot. | This is a gap in the argument, which lets the pauses equal the forwarder's delays, as no real client could. But it is easily mended. A reply may be delayed only for its patience, so let each pause be longer than that, and let the successor think for as long between its calls. |
| Refuse only the first of the n writes, and close the connection, so that the rest never run. | To the client that is a broken connection, so it resends again. The successor would either be refused for good, or get through just as the copy does. |
| Answer the copy from the remembered replies, and run nothing. | The successor's writes would then be acknowledged and lost, which is worse. |
| For many pieces, remember none, and after a late end refuse any write of that host which has input behind it. | It needs no memory, but it is the argument's own "refuse every pipeline". |

**It stands as a choice.** The third attempt shows that the limit of 0.25 s could rise to nearly the patience, if equal writes waited that long after a late end. It cannot be removed.

## What is left of B2220

[That bug's](bugs/2220-a-tally-is-settled-too-soon.md) cure keeps a write open until its client seems to be done. These clients seem so, and are not. They are B1788 and B1730 at another node, and nobody but the cure's author has weighed them.

| The client | An honest one that looks the same | What it would cost to refuse both |
|---|---|---|
| Pauses for 0.25 s within a pipeline, or has over 32 pieces. A cut in the network between two pieces is such a pause. | One that makes separate calls | The limits can be moved, but each write that is kept costs an error when its node dies. A live node that sees only a pause would have to refuse equal pipelines on a healthy cluster. |
| Sends one pipeline for over 0.85 s, no faster than it is served, and resends it at a node that has had no warning. | A connection that many callers share | Hours of writes would stay open, or a shared connection would be refused for as long as its writes equalled its first. |
| Resends the start of a pipeline after 12 s. | Any caller of an equal write | Every equal write would be slow for that much longer after each death. |
| Is cut off while it has no room for replies. | One that sends a long pipeline before it reads | Two such loads of equal writes at different nodes would refuse each other. |

## B2043: a pop that cannot block takes its item unseen

**The argument.** An `LPOP` commits after its client has left, or has been told `UNCERTAIN`. The item is then either gone, or is pushed back by a write that no client sent.
A program may use `LPOP` to take a job, or to drop the oldest entry of a capped list, and it sends the same bytes for both. The second kind reads the list after `UNCERTAIN`, as the error tells it to, and sees that the entry has gone. To push that back later would undo a write that has been seen.

| Attempt | Why it fails |
|---|---|
| Give it back, as for a blocking pop. | Nobody blocks in order to discard, so there the choice is safe. Here it would make a history that is not linearizable, for programs that are right today. |
| Hide the list until the reply is known to be delivered. | That limits a queue to one worker's pace, and [a forwarder that is cut off would stop it](pops-in-an-outage.md#options). |
| Let the resent `LPOP` have the first one's item. | It may be another caller's, which began after a third had seen the list without that item. A token does this safely. |

The same holds for `SPOP`, `GETDEL`, and a pop in a script or a transaction. None of these breaks a promise: the write took effect once, and its client was never told otherwise.
A blocking pop is not given back either if its holder would need over 128 MiB or about 8,000 errands, which is B711's argument. Two further cases are choices. The Go client has tokens, so its caller can fetch the reply.
A replica that catches up from a snapshot, or is removed, cannot see whether its entry committed, because a pop at a cluster address has no token and leaves no record.

**What to do.** Take jobs with `LMOVE`, `BLMOVE` or a consumer group, or give the pop a token.

## B2042: a clone at its original's addresses

**The argument.** Take two histories. In one, a cluster is stopped and started again. In the other, it is stopped, and clones of its machines are started at the same addresses. The nodes have the same disks and messages in both, and find the same objects in the place.
In the first they must go on with the archive, and prune it, or it would grow without limit. So they do that in the second too.

| Attempt | Why it fails |
|---|---|
| Have the original hold a lease in the place. | An original that is down renews nothing, and one that restarts must be able to take the lease again. |
| Go by the hardware too. | A clone of a virtual machine may have the same, and containers show none. This [has since been built](bugs/2042-a-clone-at-the-same-addresses.md), and narrows the bug. |
| Never prune what was written before a restart. | That cures the loss, at the price of unbounded room. `--at latest` must still choose the newest cut, which is the clone's. |
| Wait for an operator after each restart of the whole cluster. | This does cure it, by an outside word, as in B970. But the archive would then be off after every power cut, until somebody came. |

**What to do.** Give a staging cluster credentials that cannot write to the place. Until the clone prunes, the original's seconds can still be restored by their times.

## A second model on B2042 and B2043

A model that had written neither the code nor the two arguments above tried to refute them. It built nothing.

### B2043 stands as a choice

| Attempt | What came of it |
|---|---|
| Give the item back only if nobody has looked at the list since the pop. The history then shows a pop that never ran, which is linearizable. | The argument overlooks this, and it would save the job of a lone worker. But any other worker's pop, any `LLEN` and any feed is such a look, and a new leader does not know what the old one has shown. It narrows the bug, and no busy queue would notice. |
| Void the pop before answering `UNCERTAIN`. | That needs a commit, and the error is given because the group commits nothing. |
| Never answer a pop with `UNCERTAIN`, but wait, as for a blocking one. | A patience of `unlimited` does that today. It ends the half of the bug in which the client stays, and hangs those that wanted the error. A client that times out still loses its job. |
| Push the item back in every case, and call that a write of the server's. | No job is lost, but a program that has seen the oldest entry of its capped list go sees it return. That is the choice which the argument names. |

### B2042 stands

| Attempt | What came of it |
|---|---|
| Fence the place with a conditional write, so that only one of the two can go on. | The first to write wins, and that is the clone, since the original is down. |
| Keep the last cut before each of the latest few restarts, whatever its age. | This answers the objection of unbounded room, and would save the original's last state for a while. But a clone that restarts a few times pushes that out, and `--at latest` still gives the clone's keys. |
| Wait for an operator only if no node has its witness, and not after every restart of the whole cluster. | A clone has no witnesses, so this cures it more cheaply than the argument says. But nor has a cluster after a power cut, which is when an archive that has silently stopped does most harm. It is still an outside word. |
| Go by the credentials with which the place is reached. | A clone has its original's, unless somebody gives it others, which is the advice above. |
