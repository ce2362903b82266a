# The faults of cd4e996, tried again as a user

A model that had written none of their fixes ran the reproductions again, on real processes at `35f38e82`.

| What | Result |
|---|---|
| 17 runs of the scripts on second clusters, copies, witnesses, scans, status, name servers, addresses, signals, large commands and Jepsen histories | All exit 0 |
| node-redis in cluster mode with its defaults, while a node is killed | Exits 1: it waited 5.8 s, after a timeout of its own of 5 s. The manual sends it to the proxy |
| `demo` on three cores; `redis-benchmark --cluster` as soon as `dev` is ready, three times | Passed |
| A value of 2 MiB, a command of 100 MiB, a key of 100 kB, and 1.2M arguments | Each gets its error, and the connection stays |
| Seven histories, saved again in 173 ways | No verdict changed for the same content. One refusal led to [B450](bugs/450-a-coloured-event.md). Errors in JSON gave only a column, and now quote what is there |
| `users`, both `ca.crt`, `node.pem`, `username` and `password`, in 61 ways | Read as meant. Empty files and lines that end in a bare CR are refused, though the message for the CR only calls the file damaged |
| The id file and the cursor of `changes` | Read as meant, or refused if empty |
| A backup's `SHA256SUMS`, with CRLF, trailing spaces or blank lines | It blamed the manifest. It is now read as meant. A manifest that has changed is rightly damage |
| Two messages about waiting replicas | They named a guide that no longer exists, and now name its pages |
| [The mutants](mutants.md#once-more-with-scrubbing) | The tool no longer built |
