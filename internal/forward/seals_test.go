package forward

import (
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/resp"
)

// B3045. The leader here gives the seal that a command names, and replies with the one that the batch has brought.
func TestEachBatchCarriesTheHighestMarkOfTheRepliesBeforeIt(t *testing.T) {
	t.Parallel()
	low, high, anew := string(resp.NewSeal(1, 9, 5)), string(resp.NewSeal(1, 16, 2)), string(resp.NewSeal(2, 3, 4))
	r := newRig(t, func(a attempt) string {
		number, carried, _ := strings.Cut(a.number, " ")
		for _, seal := range []string{low, high, anew} {
			if strings.Contains(a.commands, seal) {
				number += "\r\n" + resp.SealPrefix + seal
			}
		}
		return number + "\r\n" + bulk(carried+".")
	})
	r.takesNumbers.Store(true)
	for _, step := range [][2]string{
		{"SET paid " + low, ""}, {"SET ticket " + high, low}, {"SET paid " + low, high}, {"BLPOP " + anew + " 1", high}, {"GET ticket", anew},
	} {
		r.send("SELECT 1", step[0]).expect("OK", step[1]+".")
	}
}
