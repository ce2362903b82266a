package front

import (
	"context"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/uuid"

	goclient "github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/net/security"
	"github.com/harrowgate/tappet/internal/resp"
)

func TestAReadOnlyUserMayResendAScriptAndMayWriteOncePromoted(t *testing.T) {
	var users atomic.Pointer[security.Users]
	users.Store(new(security.Users))
	password := users.Load().Add("r", security.ReadOnly)
	r := newRig(t, Config{Users: users.Load})
	c, err := goclient.Dial(t.Context(), goclient.Options{Addrs: []string{r.addr}, Username: "r", Password: password, Timeout: time.Minute,
		Dial: func(context.Context, string) (net.Conn, error) { return net.Dial("tcp", r.addr) }})
	must(t, err)
	defer c.Close()
	// The first attempt of each script ends in doubt.
	run := func(source string) (goclient.Reply, error) {
		attempts := 0
		r.setIntercept(func(req *group.Request) bool {
			if attempts++; attempts == 1 {
				req.Answer(group.Uncertain, 0)
			}
			return attempts == 1
		})
		return c.Eval(t.Context(), goclient.NewScript(source), []string{"k"})
	}
	const reads, writes = "return redis.call('exists', KEYS[1]) + 7", "return redis.call('incr', KEYS[1])"
	if got, err := run(reads); err != nil || got.Int != 7 {
		t.Fatalf("a script that reads got %+v, %v", got, err)
	}
	if got, err := run(writes); got.Err == nil {
		t.Fatalf("a script that writes got %+v, %v", got, err)
	}

	users.Store(users.Load().With(security.NewLogin("r", password), security.Rights{Role: security.ReadWrite}))
	for began := time.Now(); ; time.Sleep(20 * time.Millisecond) { // A connection learns its new role at the next tick.
		got, err := run(writes)
		if err == nil && got.Int == 1 {
			return
		}
		if got.Err == nil || time.Since(began) > time.Minute {
			t.Fatalf("after the promotion, it got %+v, %v", got, err)
		}
	}
}

// Its user may have been allowed to write at the first attempt, whose record a read would ignore.
func TestAReadOnlyUsersResendIsRefusedUnlessItIsMarked(t *testing.T) {
	var users security.Users
	reader := resp.Dialer{Username: "r", Password: users.Add("r", security.ReadOnly)}
	c := newRig(t, Config{Users: func() *security.Users { return &users }}).dialWith(reader)
	c.send(encode("ONCE", "k", uuid.Must(uuid.NewV7()).String(), "BATCH", "k", "0", packed("eval return(7) 1 k")))
	if got := c.reply(); !strings.HasPrefix(got, "NOPERM") {
		t.Fatal(got)
	}
}
