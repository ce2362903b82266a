# B850: One client's old token makes every node fail its readiness check

**Class:** other promise (a false health signal, which can cause an outage). **It takes:** no fault in the cluster. One client repeats an old token, or has a wrong clock.
**Found by:** a model that tested the core, following an earlier tester's lead.

## How it showed

A client of three healthy nodes repeated one token of two minutes' age twice a second, for 8 s. It rightly got `UNCERTAIN`, and writes without tokens all succeeded meanwhile.
Six seconds after its last request, `/readyz` was still 503 on all three nodes, and `tappet status` exited 1 and counted the group as not serving. A right token then ran at once.
With a fresh token in place of the old one, all signals stayed green. The group must have no other writes with tokens meanwhile, which is usual with stock cluster clients.

`deploy/kubernetes.yaml` uses `/readyz` as its readiness probe. So, by reading, one application can make every pod unready for as long as it goes on.

## The promise

The health signals tell the truth, and a leader's own report is wrong for at most 2 s. `spec/thresholds.md` describes this rule, but as a way to notice that the nodes' clocks are wrong. Here all clocks were right.

## The cause

`Group.noteToken` and `Group.refusesTokens` in `internal/core/group/clocks.go` take any run of refused tokens that spans 2 s as proof that the group refuses all tokens, for the next 10 s.
They do not ask whether the tokens were new or repeats, or how many clients sent them. `Member.Ready` in `internal/cluster/ready.go` then fails on every member of the group.

## A possible fix

Let readiness and the exit status go only by what the group knows: whether a token dated by its voters' clocks would be refused. Report runs of refusals in the metrics, an alert and the text of `tappet status`.

## State

It is open, and no fix has been tried yet. `open.TestOneClientUnreadiesCluster` shows it, and is marked as expected to fail.
