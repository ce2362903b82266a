package torture

import (
	"slices"
	"testing"
)

func TestSignalsThatStayWrongAreBreaches(t *testing.T) {
	var (
		serving    = moment{wrote: true, wrotePromptly: true, asked: true, said: true, leaderSaid: true}
		stopped    = moment{asked: true}
		boasting   = moment{asked: true, said: true, leaderSaid: true}
		rumoured   = moment{asked: true, said: true}
		falseAlarm = moment{wrote: true, wrotePromptly: true, asked: true}
	)
	for _, c := range []struct {
		moment  moment
		allowed int
	}{{boasting, 4}, {rumoured, 10}, {falseAlarm, 10}} {
		for _, length := range []int{c.allowed, c.allowed + 1} {
			spell := slices.Repeat([]moment{c.moment}, length)
			s := signals{moments: slices.Concat([]moment{serving}, spell, []moment{stopped}, spell)}
			var p promises
			s.weigh("g", &p)
			if broken := p.truthful.Broken > 0; broken != (length > c.allowed) {
				t.Errorf("%d moments of %+v: broken is %v", length, c.moment, broken)
			}
		}
	}
}
