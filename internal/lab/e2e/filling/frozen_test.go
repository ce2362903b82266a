package filling

import (
	"bytes"
	"context"
	"encoding/json"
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
	c, withinBound := e2e.StartLimited(t, 64<<20, lab.Config{Nodes: 1, Groups: 1})
	addr := c.Nodes[0].Addr
	forKeys := func(step int, arguments string) {
		script := fmt.Sprintf("for i = ARGV[1], ARGV[1] + %d, %d do redis.call(%s) end", keysPerScript*step-1, step, arguments)
		for first := 0; first < keys; first += keysPerScript * step {
			e2e.AskLeader(t, c, "EVAL", script, "1", "{t}", strconv.Itoa(first))
		}
	}
	forKeys(1, "'SET', '{t}' .. i, string.rep('v', 1000), 'EX', 9000")
	o, err := admin.Admin{}.Overview(t.Context(), addr)
	e2e.NoError(t, err)

	readers, failed := errgroup.WithContext(t.Context())
	slowly, hurry := context.WithCancel(failed)
	defer hurry()
	for i := range backups {
		name, latest := strconv.Itoa(i), chunkHead{}
		e2e.NoError(t, admin.Admin{}.Call(t.Context(), addr, "backup", map[string]any{"cluster": o.Cluster, "group": 1, "begin": name, "format": 99}, &latest))
		readers.Go(func() (err error) {
			for err == nil && latest.Sum == "" && (pause.For(slowly, 500*time.Millisecond) || i == 0) {
				err = admin.Admin{}.Call(failed, addr, "backup", map[string]any{"cluster": o.Cluster, "transfer": name, "number": latest.Next}, &latest)
			}
			return err
		})
		forKeys(2, "'EXPIRE', '{t}' .. i, 9000")
		if _, err := e2e.AskNode(t, addr, "SET", "{t}seat", name); strings.Contains(fmt.Sprint(err), "OOM") {
			t.Errorf("beside %d backups, a write got %v", i+1, err)
		}
	}
	hurry()
	e2e.NoError(t, readers.Wait())
	withinBound("the backups")
}
