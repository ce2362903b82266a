# Lua in the checked build

The Lua engine adds up a run's live data by walking from its stacks, and then wipes whatever the walk did not reach. So a value that is in use, but on no stack, is a bug. It shows only in a run that fills its heap at that very instruction, which no ordinary test does.

The build with the tag `checked` therefore walks at every point at which a walk is allowed. The run is not charged for that, in fuel or in time, so its limits stay as they were.

A walk at every point takes time in the square of the heap's size, and some tests fill all 16 MiB. So the extra walks of one run end once they have added up 32 MiB. That is thousands of walks, which covers the whole of nearly every script that is compared with Valkey.

Our first version read the meter's clock to time the walks. That failed two tests whose clock counts its readings, so the machine's clock now leaves the walks out by itself.

```sh
go test -tags checked ./internal/script/...
GOFLAGS=-tags=checked go test ./internal/lab/e2e/commands -run Lua   # the nodes are built with the tag too
```
