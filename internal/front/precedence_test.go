package front

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/group"
)

// holdingAll returns a plain address whose forwarder only passes its requests to the test.
func holdingAll(t *testing.T) (*rig, chan *group.Request) {
	r := newLoneRig(t, Config{Plain: &Plain{Cluster: func() string { return "test" }, Trouble: func() string { return "" }}})
	forwarded := make(chan *group.Request, 1000)
	r.setIntercept(func(req *group.Request) bool { forwarded <- req; return true })
	return r, forwarded
}

func (r *rig) sayOK(req *group.Request) {
	req.Caller.(*call).conn.loop.await(func() {
		req.Reply.OK()
		req.Answer(group.Done, 0)
	})
}

func nextOf(t *testing.T, forwarded chan *group.Request, mark string) *group.Request {
	t.Helper()
	select {
	case req := <-forwarded:
		if !strings.Contains(string(req.Encoded()), mark) {
			t.Errorf("%q left in place of %s", req.Encoded(), mark)
		}
		return req
	case <-time.After(20 * time.Second):
		t.Fatalf("%s never left", mark)
		return nil
	}
}

func TestAPlainAddressKeepsTheOrderOfRequestsAcrossAnyNumberOfSlots(t *testing.T) {
	const commands = 400
	r, forwarded := holdingAll(t)
	dice, u := rand.New(rand.NewPCG(1, 0)), r.dial()
	unanswered, pipeline := map[int][]int{}, ""
	for n := range commands {
		unanswered[n] = dice.Perm(30)[:[]int{1, 1, 1, 1, 2, 2, 3, 8, 9}[dice.IntN(9)]]
		pipeline += "MSET"
		for _, key := range unanswered[n] {
			pipeline += fmt.Sprintf(" %d #%d;", key, n)
		}
		pipeline += "\r\n"
	}
	u.send(pipeline)
	var atStore []*group.Request
	numberOf := func(req *group.Request) (n int) {
		_, mark, _ := strings.Cut(string(req.Encoded()), "#")
		fmt.Sscanf(mark, "%d;", &n)
		return n
	}
	for len(unanswered) > 0 {
		for len(atStore) == 0 || len(forwarded) > 0 {
			req := nextOf(t, forwarded, "#")
			atStore = append(atStore, req)
			own := unanswered[numberOf(req)]
			for earlier, keys := range unanswered {
				if earlier < numberOf(req) && len(keys)+len(own) > 2 && slices.ContainsFunc(keys, func(key int) bool { return slices.Contains(own, key) }) {
					t.Errorf("command %d left before %d was answered", numberOf(req), earlier)
				}
			}
		}
		i := dice.IntN(len(atStore))
		delete(unanswered, numberOf(atStore[i]))
		r.sayOK(atStore[i])
		atStore = slices.Delete(atStore, i, i+1)
	}
	u.expect(slices.Repeat([]string{"OK"}, commands)...)
}

// A command with no keys leaves beside a wide request, even on that one's slot.
func TestACallThatHasLeftDoesNotLeaveAgain(t *testing.T) {
	r, forwarded := holdingAll(t)
	u := r.dial()
	u.send("MSET 0 wide 1 1 2 1 3 1 4 1 5 1 6 1 7 1 8 1 9 1\r\nPUBLISH 0 keyless\r\nMSET a narrow b 1\r\n")
	wide, keyless, narrow := nextOf(t, forwarded, "wide"), nextOf(t, forwarded, "keyless"), nextOf(t, forwarded, "narrow")
	r.sayOK(wide)
	u.expect("OK")
	u.send("SET c last\r\n")
	last := nextOf(t, forwarded, "last")
	if t.Failed() {
		return
	}
	for _, req := range []*group.Request{keyless, narrow, last} {
		r.sayOK(req)
	}
	u.expect("OK", "OK", "OK")
}
