package plain

import (
	"fmt"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/resp"
)

// B342. The forwarder joins the transactions of a pipeline into one batch.
func TestAFeedShowsEachTransactionOfAPipelineAsOneStep(t *testing.T) {
	t.Parallel()
	atBoth(t, lab.Config{}, func(t *testing.T, _ *lab.Cluster, addr string) {
		const parties = 20
		s := connect(t, resp.Dialer{}, addr)
		s.expect("FEED {t}feed PREFIX {t}:", "OK")
		var commands []string
		for range parties {
			commands = append(commands, "MULTI", "INCR {t}:a", "INCR {t}:b", "EXEC", "INCR {t}:c")
		}
		replies, done := s.pipeline(commands...), 0
		for ; done < parties && !strings.HasPrefix(replies[5*done+3], "-"); done++ { // After an election the rest may be refused.
			if got, want := replies[5*done+3], fmt.Sprintf("[%d %[1]d]", done+1); got != want {
				t.Errorf("a transaction got %s, want %s", got, want)
			}
		}
		entries := strings.Split(s.pipeline("XRANGE {t}feed - +")[0], "key ")[1:]
		if len(entries) < 2*done {
			t.Fatalf("%d transactions have left %d entries", done, len(entries))
		}
		for _, entry := range entries {
			if strings.HasPrefix(entry, "{t}:a") == strings.Contains(entry, "last") {
				t.Fatalf("a step ends in the wrong place: %s", entry)
			}
		}
	})
}
