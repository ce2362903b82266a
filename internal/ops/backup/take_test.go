package backup

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/cluster"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/ops/admin"
)

// Such a node ignores the cluster in a request, and sends a file of format 1.
func TestANodeOfAnEarlierVersionIsCalledThat(t *testing.T) {
	node, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer node.Close()
	go func() {
		var file bytes.Buffer
		kv.New().Freeze().WriteTo(&file)
		reply, _ := json.Marshal(chunk{Data: file.Bytes()})
		if conn, err := node.Accept(); err == nil {
			defer conn.Close()
			fmt.Fprintf(conn, "$%d\r\n%s\r\n", len(reply), reply)
			io.Copy(io.Discard, conn)
		}
	}()
	_, err = download(t.Context(), admin.Admin{}, node.Addr().String(), chunkRequest{Cluster: "ours", Group: 1, Begin: "first", Format: format}, io.Discard)
	if err == nil || !strings.Contains(err.Error(), "use the version of tappet that the nodes run") {
		t.Fatalf("got %v", err)
	}
}

func TestAPartialBackupDoesNotWaitForAnEmptiedGroupThatHasStopped(t *testing.T) {
	groups := []cluster.GroupOverview{{ID: 1}, {ID: 2}, {ID: 3}}
	groups[0].Commits, groups[2].State = true, placement.Merging
	if stopped, lacks := stoppedIn(groups); !slices.Equal(stopped, []placement.GroupID{2, 3}) || len(lacks) != 1 {
		t.Errorf("it leaves out %v, and names %q", stopped, lacks)
	}
}

// B3047.
func TestAGroupIsDatedByItsFreezingAndNotByTheEndOfTheBackup(t *testing.T) {
	var frozen time.Time
	addr := startNode(t, 1, func(request []byte, deliver func([]byte) (any, error)) (any, error) {
		var req chunkRequest
		if json.Unmarshal(request, &req) == nil && req.Begin != "" {
			frozen = time.Now()
		}
		return deliver(request)
	})
	to := At(t.TempDir())
	m, err := Take(t.Context(), admin.Admin{}, addr, to)
	if err == nil {
		err = ReadGroups(t.Context(), to, nil, func(g Group) error {
			if g.Time.Before(m.Started) || g.Time.After(frozen) {
				t.Errorf("a group that was frozen at %v is dated %v", frozen, g.Time)
			}
			return nil
		})
	}
	if err != nil {
		t.Fatal(err)
	}
}
