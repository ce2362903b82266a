package front

import (
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/core/command"
)

// B711.
func TestANodeInAMinorityKeepsOnlyTheWaitsThatCouldLoseAnItem(t *testing.T) {
	server := &Server{config: Config{Plain: &Plain{Trouble: func() string { return "CLUSTERDOWN this node is cut off" }}}}
	for line, stays := range map[string]bool{"blpop q 1": true, "bzpopmin q 0": true, "brpoplpush q q 1": false, "lpush q job": false} {
		words, k := strings.Fields(line), &call{conn: &conn{server: server, loop: &loop{server: server}, client: &clientPart{client: new(client)}}}
		k.Batch = command.New(words[0], words[1:]...)
		if k.admit(); k.StaysPatient() != stays {
			t.Errorf("whether %q is kept is %v", line, !stays)
		}
	}
}
