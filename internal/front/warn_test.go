package front

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/net/poll"
)

func TestDroppedClientsAreLoggedOnceATickForEachOfAFewReasons(t *testing.T) {
	c := &conn{socket: &poll.Socket{Conn: newRig(t, Config{}).dial().Conn}}
	var log strings.Builder
	l := loneLoop(Config{Log: slog.New(slog.NewTextHandler(&log, nil))})
	for _, reasons := range []string{"a a b a c d e", "e a e"} {
		for why := range strings.FieldsSeq(reasons) {
			l.warn(c, why)
		}
		l.tick()
	}
	logged := ""
	for _, rest := range strings.Split(log.String(), "why=")[1:] {
		logged += rest[:1]
	}
	if logged != "abcdea" {
		t.Errorf("it logged %s", &log)
	}
}
