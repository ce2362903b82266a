# Following the manual

**The problem.** Everyone who had written the manual knew the code. So a model that had read only the README and `docs/` ran a cluster from them, typed the commands as they were written, and noted where it stumbled.

It ran the demo, and five nodes on loopback addresses with TLS, a limited user and the audit log. It sold a seat with `redis-cli` and redis-py, directly and through a proxy.
It took backups, undid a delete from the archive, restored both into new clusters, replaced a node in both ways, and switched, promoted and rejoined a standby. It did not try S3, systemd, containers, `recover` or `salvage`.

## Steps that were missing or wrong

| Where | What happened | What changed |
|---|---|---|
| Setup | The first step was on another page, which had its own `serve` and `init` with other flags. Four ports had no explanation. | Setup has every step, and a table of the flags. |
| The URL | "Give the URL, or the password" fails with credentials. The URL lacks the secret, the password needs its user, and `redis-cli` needs `--cacert`. | Setup has a command that works. |
| The audit log | The node exits if the log's directory is missing. | The page says so. |
| The proxy | The example had no `--login`, and failed after 10 s. The reason was at the end of the page. Its clients need `redis://`, but `credentials url` always prints `rediss://`. | The example is for a cluster with credentials. |
| Patience | `--help` says 1.7 s and the manual 1.8 s. One is the setting, and the other is when the answer has come. | The page says so. |
| Backups | `restore --verify` needs the key of an encrypted backup. A restore needs nodes that are already running. | The page says both. |
| Replacing a node | "With the same `--join`" may name the machine that is gone, a new host must be in the certificate, and nothing said where `/readyz` is. | All three are there. |
| The standby | After a switch, the running proxy answered `CLUSTERDOWN`, since nothing had said to restart it with the URL of both sites. The page did not say which URL is `PRIMARY_URL` afterwards, or what `stop` leaves. | The page says all that. |
| Settings | `former-id` was missing, and `archive-keep` was listed as `off` by default. | The table is corrected. |
| The upgrade | The changelog began with a paragraph on patience, and had no backup. The machine for backups was mentioned after the step that it must come before. | It is one list of six steps. |

The new steps for the upgrade were then followed from a real build of 1.1.0, with five nodes and a proxy. A client sent 200 `INCR`s through the rolling restart. It got no error, and the counter ended at 200.

## Where the product was wrong

- [B2410](bugs/2410-dev-took-an-exported-login.md): `tappet dev` failed once `TAPPET_LOGIN` was exported, as Setup says to do.
- [B2411](bugs/2411-a-takeover-ended-too-soon.md): `restore --take-over` ended a moment before what it said was true.
- `archive status` and the standby's help spoke of a "whole cut", which only `spec/` explains. `restore --match` ended with "Any change that it lacks was noticed only if it left another value". These have new words.

Three rough edges are left. `tappet status` refuses the URL of two sites only by saying that it has a comma. `standby start` and `rejoin` say "This site" although they were given two. A fenced standby says that the other site "has taken its place" even after `standby stop`.

## Words that came before their meaning

The README used *group*, *plain address*, *forwarder* and `UNCERTAIN` in its known issues, and had explained none of them. Other pages began with *found*, *cell*, *voter*, *place*, *site*, *home*, *party* and *slot*.
Most are now explained where a page first uses them, or have given way to an ordinary word. A disk no longer *deceives* outside `spec/`.

Each of the README's known issues had been one paragraph that mixed its conditions, its harm and the argument that it has no cure. Each now has a title, and says when it happens, what goes wrong and how to avoid it. They are grouped by whom they concern.

## Where the guarantees promised too much

| They said | But |
|---|---|
| No connection is closed because a leader failed, at the proxy or a plain address. | A plain address dies with its node. |
| A write that is resent at another plain address does not run twice, "even if all nodes were killed". | B2220, B1730 and B1788 list cases in which it does. Only the client's own token is sure. |
| No seat is sold twice. | That ends with a restore, a recovery or a promotion. This was hidden in an assumption about nodes that do not lie, and is now one of its own. |
| A pipeline keeps its order. | B9 was not named. |
| A request is answered in 2 s, a majority serves in 5 s, and no client exhausts a node. | The open bugs under heavy load and on slow links break each, and are now linked there. |
| No node serves a client that names another cluster. | One that has taken over does, and so does a promoted standby. |

## What it cost

Plain sentences and the missing steps are longer, and `docs/` had to shrink. Shorter sentences were no option, as [an earlier rewrite](manual.md) had found. So exact limits that nobody needs to get started moved to [the fine print](../spec/fine-print.md), with a summary in their place.
The largest were those on subscribers in an outage, on connections, and on requests that remove much. `docs/*.md` went from 175 kB to under 173, and the README from 11 kB to 14.

**A wrong guess.** The former standby seemed not to notice `standby stop`, since its status was unchanged. It had been asked too soon, and in a second try it was fenced within 3 s.
