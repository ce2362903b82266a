package front

import (
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/resp"
)

// The node cannot take all that the client has sent, and no tick ends its wait for a pause (B410).
func TestARedirectionHoldsNoReplyBack(t *testing.T) {
	r := newRig(t, Config{tick: time.Hour})
	r.setIntercept(func(req *group.Request) bool {
		if req.Writes() {
			req.Answer(group.Moved, 2)
		} else {
			r.held = append(r.held, req)
		}
		return true
	})
	defer r.setIntercept(nil)
	u := r.dial()
	u.send("INCR foo\r\n" + strings.Repeat("GET k\r\n", resp.PipelineDepthMax+1000))
	u.expect("MOVED 12182 10.0.0.2:7001")
}
