package engine

import (
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/placement"
)

func TestWhenANodeOfAPairServes(t *testing.T) {
	const now, lag = time.Minute, 10 * time.Second
	primary := placement.Site{Role: placement.Primary, Turn: 7, Era: 1}
	for name, c := range map[string]struct {
		site   placement.Site
		lag    time.Duration
		permit Permit
		serves bool
	}{
		"in no pair":                      {placement.Site{}, 0, Permit{}, true},
		"before its first greeting":       {primary, 0, Permit{}, false},
		"after it":                        {primary, 0, Permit{Greeted: true, Superseded: 1}, true},
		"superseded, in any turn (B2080)": {primary, 0, Permit{Greeted: true, Superseded: 2}, false},
		"alone, but superseded (B3229)":   {placement.Site{Turn: 2, Era: 1}, 0, Permit{Greeted: true, Superseded: 2}, false},
		"at the standby":                  {placement.Site{Role: placement.Standby, Turn: 1}, 0, Permit{Greeted: true}, false},
		"with no cut confirmed":           {primary, lag, Permit{Greeted: true}, false},
		"with a recent one":               {primary, lag, Permit{Greeted: true, Confirmed: true, MarkedAt: now - lag + 1}, true},
		"with an old one":                 {primary, lag, Permit{Greeted: true, Confirmed: true, MarkedAt: now - lag}, false},
		"with one from a lower setting":   {primary, time.Hour, Permit{Greeted: true, Confirmed: true, MarkedAt: now - lag, Lag: lag}, false},
	} {
		e := &Engine{Config: Config{Map: &placement.Map{Site: c.site, Settings: placement.Settings{StandbyLag: c.lag}}}, permit: c.permit}
		if serves := now < e.ServesUntil(); serves != c.serves {
			t.Errorf("%s: it serves: %v", name, serves)
		}
	}
}
