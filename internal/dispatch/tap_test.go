package dispatch

import (
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/resp"
)

func TestAFramerFindsTheEndOfEachReplyHoweverTheyArrive(t *testing.T) {
	replies := []string{
		"+OK\r\n", "$-1\r\n", "*-1\r\n", "*0\r\n", "_\r\n", "$0\r\n\r\n", "$6\r\n*9\r\n\r\n\r\n", "-ERR no\r\n", "?3\r\n1\n2\r\n",
		"%2\r\n+a\r\n~2\r\n:1\r\n#t\r\n=5\r\ntxt:a\r\n*1\r\n!2\r\nno\r\n",
		string(resp.AppendNumber(nil, 7)) + "*2\r\n*0\r\n,1.5\r\n",
		string(resp.AppendNumber(nil, 8)) + string(resp.OutboxKind) + "2\r\n\n\n\r\n(1\r\n",
	}
	all := []byte(strings.Join(replies, ""))
	for step := 1; step <= len(all); step++ {
		var f framer
		for taken, came := 0, 0; came < len(all); {
			came = min(came+step, len(all))
			taken += f.frame(all[taken:came])
			want := 0
			for _, r := range replies {
				if want+len(r) > came {
					break
				}
				want += len(r)
			}
			if taken != want || f.isLong {
				t.Fatalf("in steps of %d, it found %d of %d bytes whole, not %d; long: %v", step, taken, came, want, f.isLong)
			}
		}
	}
}

func TestAFramerLeavesLongRepliesAndNonsenseToTheGoroutine(t *testing.T) {
	for name, next := range map[string]string{
		"a long string":     "$1000000\r\nv",
		"many items":        "*1000000\r\n" + strings.Repeat(":1\r\n", tapReplyBytesMax/4),
		"a line for ever":   strings.Repeat("+", tapReplyBytesMax+1),
		"no length":         "$\n",
		"too great a count": "%9223372036854775807\r\n",
	} {
		var f framer
		if whole := f.frame([]byte("+OK\r\n" + next)); whole != len("+OK\r\n") || !f.isLong {
			t.Errorf("%s: %d bytes are whole; long: %v", name, whole, f.isLong)
		}
	}
}
