# Reading what an operator types

Trials with edited settings found silent misreadings: `a ` was another zone than `a`, `1,5GiB` was 15 GiB, and any text was given out as an address.
Looking for more of the kind found that `--groups 060` was octal, and that a damaged certificate in `ca.crt` was skipped.

| Value | Choice | Why |
|---|---|---|
| Names, zones, addresses, numbers | Drop spaces and quotes around them | The meaning is clear, and Docker passes on the quotes that systemd removes |
| Paths | Refuse such slips, unless the file exists | To mend one could start a node on another directory than the one that it has used |
| Labels in a stored map | Trim them as the map is read | Otherwise an upgraded node would no longer match its own zone |
| An unknown `TAPPET_` variable | Warn | Kubernetes sets such variables by itself |
| A host that the certificate lacks | Warn | Clients may be told to expect another name |

`tappet dev` said that it was ready after 0.4 to 0.7 s, while 49 to 61 of its 61 groups had yet to pass to their preferred leaders, and `redis-benchmark --cluster`
failed in 7 of 8 tries. It now waits for that, is ready after about 2.5 s, and the benchmark passed in 8 of 8.
