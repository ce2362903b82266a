package front

import (
	"fmt"
	"testing"

	"github.com/harrowgate/tappet/internal/net/clusterid"
)

func TestASubscriberFromBeforeTheFoundingIsCheckedAfterIt(t *testing.T) {
	r, id := newLoneRig(t, Config{}), clusterid.New()
	ours, stray, unnamed := r.dial(), r.dial(), r.dial()
	ours.play(naming(id, "AUTH OURS -> OK"))
	stray.play(naming(id, "AUTH THEIRS -> OK"))
	for _, u := range []user{ours, stray, unnamed} {
		u.play(`LISTEN 0 sales 1 -> ""`)
	}
	r.foundAs(id)
	stray.expect(errOtherCluster, "EOF")
	unnamed.expect(errUnnamed, "EOF")
	ours.play(`PING -> ["pong" ""]`)
}

func TestScansAndSearchesOfChannelsDoNotWaitForEachOther(t *testing.T) {
	r := newRig(t, Config{})
	r.surveys.Matching.Lock()
	defer r.surveys.Matching.Unlock()
	r.dial().play(fmt.Sprintf("CLUSTER TOPICS %d 0 false * -> […", slotLedHere(r.view)))
}
