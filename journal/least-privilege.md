# Limits on keys and channels, and an audit log

**Problem.** A model that tried Tappet as a platform team would found what a security review stops at. Every user could read every key. A nightly backup and the person on call needed an admin's login.
A password could not change without a gap. `FLUSHALL`, a wrong admin password and a whole backup left no line in any log.

## Where the limit is checked

Only the third of these was built. The others were ruled out by reading the code.

| Option | Why not |
|---|---|
| At each access to a key, under `Call.Get` | It cannot be forgotten, but every user would pay for it at each access. The store also uses keys for a user that the user may not, as when it writes a feed's stream. |
| In `Call.Run`, as a review had proposed | That is too late. By then a request across groups has borrowed and locked its keys, a retry record has been recalled, and a transaction's watches have been read. The other commands of a transaction would also run, where Valkey runs none. |
| **Before a command joins a batch, and before a script's command runs** | Chosen. Both call one function, [`Policy.Check`](../internal/core/command/policy.go), which goes by the keys that the command's row names. |

A forwarder learns a login's limits from the greeting, and checks them too. That gives Valkey's reply inside `MULTI`, and keeps one refused request from failing those that it would be joined with. The node checks everything again.

Some ways to a key are not among a command's arguments, and each needed a decision.

| Way | Decision |
|---|---|
| `SCAN`, `KEYS`, `RANDOMKEY`, `PUBSUB` | The node leaves out what the user may not use. Valkey lists all names, and expects the operator to forbid these commands. We have no rules about commands, and names are often personal data. |
| `SORT` with `BY` or `GET` | It needs every key, as in Valkey. To check each key that it makes up would be kinder, but would give other replies than Valkey's. |
| `FEED` | It copies a whole prefix into a stream, so one pattern must cover every key with that prefix. |
| `CLUSTER FEEDS` | It is refused. A filtered list would not fit its tallies, by which `tappet changes` notices a feed that it has missed. |
| A retry record | Whoever has the token and the commands gets the reply, and a script's reply may hold any key. So for a user with limits, the user's name goes into the record's hash. The record's form is unchanged. |
| `RELAY`, `LISTEN` | These are a forwarder's, but any user can send them, so their channels are checked. |

What is left: a user who has some channel can report a lost message for any slot, which makes that slot's subscribers reconnect.
A user who gets limits while one of its writes is being resent is told that the token was used with other arguments.

## Counts of others' keys

At first a limited user could count the keys of a hidden tag, which may be a train's sales ([B1865](bugs/1865-hidden-keys-could-be-counted.md)).

| Way | Options that were not built | Choice |
|---|---|---|
| `DBSIZE`, `CLUSTER COUNTKEYS`, `COUNTKEYSINSLOT` | To count only the user's keys would go through all keys, in a command that clients take to be cheap. | They are refused. `INFO` lists no database. |
| The pages of `SCAN` | A least `COUNT`, or a secret cursor, still ends a page after a fixed number of keys. A user who moves the start then sees each hidden key move the end. | A page counts only the user's keys, and its cursor is just after the last of them. |

A page cannot pass over any number of keys, since it must be answered in time, and in a numbered database it runs on the leader's loop. So it also ends after 32,768 to 65,535 keys of one group, a number that is drawn anew each time.
That still shows roughly how dense such a stretch is. The time of a scan and the memory in `INFO` give hints too, and we do not try to hide those.

## The test that no command can forget

`front.TestNoCommandReachesPastAUsersLimits` does not trust the rows' lists of keys, since a wrong list is the likeliest mistake. It puts a hidden key in every place of every command, and adds the forms that are compared with Valkey.
It sends each by itself, in a transaction, in a script and in a `BATCH`, to one store that has the hidden keys and one that lacks them. The replies must be the same bytes, and the hidden keys must not change.

It caught each of six planted mistakes: `COPY` and `ZDIFF` with a key left out of their rows, and no check in `SORT BY`, in scripts, in `BATCH` and in scans.

**Its first version proved almost nothing.** The tests' reader does not know the blob errors in a `BATCH`'s reply, lost its place at the first, and then returned the same error for both stores. It passed once, and then failed for a reason that made no sense. It now compares raw bytes.

**What it could not see.** On a real cluster, a limited user's subscriptions were confirmed and heard nothing. The forwarder found a slot's leader by sending `EXISTS` for a made-up key, under the user's login, and was refused. `ACL LOG` showed it at once.
The listener's probe now names no key. And one merge dropped the line that records `FLUSHALL`, which only the test on real processes noticed.

## Release 1.1 and the file of users

The first idea was to add words to a user's line, since release 1.1 refuses such a file. But a running node that refuses a file keeps its earlier users, so a user who had just been limited would keep every key there.
A limited user's line therefore begins with `#extended:`, which release 1.1 takes for a comment. That node drops the user, and still follows the rest of the file. A line that has limits and lacks the word is refused.
In the greeting, the limits follow the role in the same field, so a proxy of 1.1 cannot parse the role and refuses the login.

With a build of 1.1 and one shared file, a user that was limited while they ran got `WRONGPASS` from the old node and from the old proxy. A user that had only a patience went on working at both.

## Roles for backups and monitoring

Roles are compared by order, and these two fit nowhere in it: a backup reads all data, yet must not write. So each is a *duty*, which a read-only user with no key and no channel has besides.
The node says [which verbs each duty may send](../internal/node/verbs.go), and a new verb is for admins until it is listed there. A backup sends one request of `restore` that only counts, and may go through `relay`, so those two are judged by their arguments.

## The audit log

| Question | Options | Choice |
|---|---|---|
| A flood | One limit on the rate would let a flood hide other lines. A limit on the size would end the record. | Allowances for each user, kind and host. What has no line is counted. Flushes and changes to the cluster always have one. |
| A slow or full disk | To refuse what cannot be recorded would let that disk stop a sale, or a recovery. | Lines wait in memory, and beyond 65,536 only their number is kept. A crash loses the last tenth of a second, and the counts of the last minute. |
| A wrong name | Valkey logs it, but people do type passwords there. | It is `(unknown)`. A proxy knows only the users who have come to it, so the name may be only in the node's log. |
| Rotation | A signal needs a handler, and a step in the operator's setup. | The file is opened for each write, at most ten times a second. |

20,000 different refusals from one host give at most 33 lines, and from 5,000 hosts at most 129. Those are the bounds that `auditlog`'s test holds it to.

## Cost

These ran on three cores of a busy machine, so only large differences would show.

| `go test ./internal/front -bench` | Before | After |
|---|---|---|
| `Pipeline/depth=100`, with a store that runs nothing: median and range of 9 alternating runs | 2.28 µs (2.00 to 2.74) | 2.13 µs (2.04 to 2.91) |
| The same with the rig's store, 6 runs | 4.81 µs (4.52 to 5.25) | 4.99 µs (4.53 to 5.19) |
| `IdleConnections`, one run | 2,736 B | 2,834 B |

A user with no limits pays one test of a pointer and two of flags. In `-bench Limits`, a user with three patterns took 4.89 µs against 4.47, as medians of four runs, and made one more allocation.
