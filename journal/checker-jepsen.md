# Reading Jepsen's files as Jepsen writes them

## The problem

The reader had been tested on 115 histories that Porcupine and Knossos had cleaned up. A trial on public files found that it refused 148 of 159 real `jepsen.log` files,
and that six events were valid as EDN and invalid as log lines.

## A failed `:cas`

In a log, a `:fail :cas` with no error was taken to have found another value, as Porcupine's parser takes it. Jepsen promises only that nothing happened.
We expected the weak reading to cost some of the 79 invalid verdicts among etcd's 102 logs. It cost none. So it is the default in every spelling,
and `--strict-cas` gives the strong one, in every spelling too.

## A `:time` that steps back

Jepsen stamps an event and then appends it, so two threads can swap: by 9 µs in Knossos's `hazelcast.edn`. A shuffled file looks the same, and its order is false.

| Option | |
|---|---|
| Refuse, as before | No verdict on a real history |
| Allow a step of up to some limit | Any limit is a guess, and a file in milliseconds would slip under it |
| Widen each operation to cover both readings | Never blames wrongly, but passes a stale read that the times show |
| **Check it by place and by time, and refuse only if the verdicts differ** | No guess. It takes twice as long, on such files only. Chosen |

## The other lines of a log

To skip an event could pass a bad history, so anything with `:type :ok` in it was refused. But Jepsen quotes events in its test map, its results and Knossos's progress.
Now a line is refused only if it is itself an event in another spelling. An error after `:fail` or `:info` is free text. A log with two tests is refused, since the second starts from an empty store.

## Result

Of 206 files from Knossos, elle-cli and three repositories of test runs, 162 got a verdict within 10 s before, and 190 do now. None of the 162 changed.
Of the 28 `jepsen.log` files, none got one before. Now 23 do, and the other five have no operations. The rest are workloads that we do not model (bank, set),
files that are no histories, examples whose `:index` is out of order, one with a field of its own, and `hazelcast.edn`, whose 389,000 events take longer.

## False sentences

An increment that returns 1 shows that its key was absent *or* "0", and the explanation said "0". It now says both, and draws no contrast between them.
`TestAnArgumentSaysOnlyWhatTheAnswersShow` holds every "found" and "left" of 20,000 random histories to the model of a store. Reading the other sentences turned up four more:
a client with a name was called "Client 0"; a place in a Jepsen file was given as a time; an append was "applied twice" before it was called; and some
arguments took a core to be minimal when shrinking had been cut short.
