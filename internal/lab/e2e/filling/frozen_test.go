package filling

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/ops/admin"
)

// A chunkHead is the first line of a node's answer to a backup.
type chunkHead struct {
	Next int
	Sum  string
}

func (h *chunkHead) UnmarshalBinary(text []byte) error {
	return json.NewDecoder(bytes.NewReader(text)).Decode(h)
}

// B3000 to B3002, and B3340. Each reader is frozen at another time, so each keeps its own copy of all the pages.
func TestSlowBackupsOfOneFullSlotStayWithinTheBoundAndFinish(t *testing.T) {
	const keys, keysPerScript, backups = 56_000, 1000, 14
	c, withinBound := e2e.StartLimited(t, 64<<20, lab.Config{Nodes: 1, Groups: 1, Dir: e2e.WitnessDir(t)}) // That is in memory, where no other test stalls it.
	addr := c.Nodes[0].Addr
	forKeys := func(step int, arguments string) {
		script := fmt.Sprintf("for i = ARGV[1], ARGV[1] + %d, %d do redis.call(%s) end", keysPerScript*step-1, step, arguments)
		for first := 0; first < keys; first += keysPerScript * step {
			e2e.AskLeader(t, c, "EVAL", script, "1", "{t}", strconv.Itoa(first))
		}
	}
	forKeys(1, "'SET', '{t}' .. i, string.rep('v', 1000), 'EX', 9000")
	var cluster string
	e2e.Eventually(t, func() error {
		o, err := admin.Admin{}.Overview(t.Context(), addr)
		if err == nil {
			cluster = o.Cluster
		}
		return err
	})

	readers, failed := errgroup.WithContext(t.Context())
	slowly, hurry := context.WithCancel(failed)
	defer hurry()
	// Like the real command, it asks again for an answer that was late. A repeat gets the same chunk.
	ask := func(request map[string]any, answer *chunkHead) (err error) {
		request["cluster"] = cluster
		for range 5 {
			err = admin.Admin{}.Call(failed, addr, "backup", request, answer)
			if _, late := errors.AsType[admin.NoAnswer](err); !late {
				break
			}
		}
		return err
	}
	for i := range backups {
		name, latest := strconv.Itoa(i), chunkHead{}
		e2e.Eventually(t, func() error { return ask(map[string]any{"group": 1, "begin": name, "format": 99}, &latest) })
		readers.Go(func() (err error) {
			for err == nil && latest.Sum == "" && (pause.For(slowly, 500*time.Millisecond) || i == 0) {
				err = ask(map[string]any{"transfer": name, "number": latest.Next}, &latest)
			}
			return err
		})
		forKeys(2, "'EXPIRE', '{t}' .. i, 9000")
		if _, err := e2e.AskNode(t, addr, "SET", "{t}seat", name); strings.Contains(fmt.Sprint(err), "OOM") {
			t.Fatalf("beside %d backups, a write got %v", i+1, err)
		}
	}
	hurry()
	e2e.NoError(t, readers.Wait())
	if log := c.Nodes[0].LogTail(1000); strings.Contains(log, "near the bound on its memory") {
		t.Error("the node was short of memory for a while")
	}
	withinBound("the backups")
}
