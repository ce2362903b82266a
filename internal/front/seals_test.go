package front

import (
	"bufio"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/format"
	"github.com/harrowgate/tappet/internal/resp"
)

// B3045.
func TestAGroupHearsOnlyTheMarksThatItsHistoryHasSealed(t *testing.T) {
	const logged placement.Mark = 7
	// A node's groups have logged that mark. It takes a batch's number and seal, and returns the mark that the group has heard, and the reply's seal.
	node := func(history string) func(string) (placement.Mark, string) {
		r, heard := newLoneRig(t, Config{}), make(chan placement.Mark, 1)
		r.mu.Lock()
		m := r.view.Map
		m.Level, m.Settings.Archive, m.Archive = format.Fourth, "/archive", placement.Archive{Signer: "secret", History: history}
		r.intercept = func(req *group.Request) bool {
			heard <- req.Mark
			req.Mark = logged
			return false
		}
		r.mu.Unlock()
		r.Attach(r, func() *placement.View { return r.view })
		c := r.dial()
		lines := bufio.NewReader(c.Conn.Conn)
		return func(number string) (_ placement.Mark, seal string) {
			c.send(encode("BATCH", "a", "0", packed("incr a"), number))
			for {
				line, err := lines.ReadString('\n')
				must(t, err)
				if text, isSeal := strings.CutPrefix(strings.TrimSpace(line), resp.SealPrefix); isSeal {
					seal = text
				} else if line[0] == ':' {
					return <-heard, seal
				}
			}
		}
	}
	first, second, later := node("one"), node("one"), node("two")
	_, seal := first("@1")
	if heard, told := second("@1 " + seal); heard != logged || told != "" {
		t.Errorf("given %q, a group heard %d, and the reply had %q", seal, heard, told)
	}
	for _, wrong := range []string{seal[:8] + "f" + seal[9:], seal[1:], strings.Repeat("x", len(seal))} {
		if heard, told := second("@2 " + wrong); heard != 0 || told != seal {
			t.Errorf("given %q, a group heard %d, and the reply had %q", wrong, heard, told)
		}
	}
	if heard, told := later("@1 " + seal); heard != 0 || !resp.Seal(told).Replaces(resp.Seal(seal)) {
		t.Errorf("in another history, a group heard %d, and the reply had %q", heard, told)
	}
}
