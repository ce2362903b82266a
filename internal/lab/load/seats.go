package load

import (
	"crypto/rand"
	"fmt"
	"math"
	mathrand "math/rand/v2"
	"strings"
)

const (
	coachSeats = 64
	coachesMax = 10_000_000 // a key has seven digits for its coach
)

// seats names the seats of one part of a plan. They are numbered from 0, in coaches that share a
// slot. The hot seat, which belongs to part 0, has the last coach to itself.
type seats struct {
	plan     *Plan
	count    uint32 // without the hot seat
	keys     string // all of one width, end to end: one object for the collector, not millions
	keyBytes int
	sampled  []bool // by coach
}

func newSeats(plan *Plan) *seats {
	s := &seats{plan: plan}
	all := plan.OnSales * plan.Seats
	for coach := plan.Part; coach*coachSeats < all; coach += plan.Parts {
		s.count += uint32(min(coachSeats, all-coach*coachSeats))
	}
	// A history starts with its keys absent, so each run has its own. The prefix is outside the
	// tag, so that equal plans still load the same groups.
	prefix, format := strings.ToLower(rand.Text()[:6]), "%s:{%07d%s}:"
	if plan.OneGroup {
		format = "%s:{0}:%07d%s:"
	}
	var keys strings.Builder
	for coach := range int(s.hot()/coachSeats) + 1 {
		var stems [2]string
		for place := range byte(len(stems)) {
			stems[place] = fmt.Sprintf(format, prefix, coach*plan.Parts+plan.Part, plan.trainOf(place))
		}
		s.keyBytes = len(stems[0]) + 2
		for place := range byte(coachSeats) {
			keys.WriteString(stems[place%2])
			keys.Write([]byte{'0' + place/10, '0' + place%10})
		}
	}
	s.keys = keys.String()
	s.drawSample()
	return s
}

// sampledRanks are the popular seats that every sample has. Most races happen on those.
var sampledRanks = []int{0, 9, 99, 999}

func (s *seats) drawSample() {
	random := mathrand.New(mathrand.NewPCG(s.plan.Seed, math.MaxUint64))
	s.sampled = make([]bool, s.hot()/coachSeats+1)
	for coach := range s.sampled {
		s.sampled[coach] = random.Float64() < s.plan.Sample
	}
	if s.plan.Sample == 0 {
		return
	}
	s.sampled[s.hot()/coachSeats] = true
	for _, rank := range sampledRanks {
		if seat, own := s.own(s.plan.seatOfRank(rank, 0)); own {
			s.sampled[seat/coachSeats] = true
		}
	}
}

func (s *seats) inSample(seat uint32) bool { return s.sampled[seat/coachSeats] }

func (s *seats) hot() uint32 { return (s.count + coachSeats - 1) / coachSeats * coachSeats }

// own translates a seat of the whole plan, and reports whether it belongs to this part.
func (s *seats) own(seat int) (uint32, bool) {
	coach := seat / coachSeats
	return uint32(coach/s.plan.Parts*coachSeats + seat%coachSeats), coach%s.plan.Parts == s.plan.Part
}

// coach returns the seats of the seat's coach, from first up to but excluding end.
func (s *seats) coach(seat uint32) (first, end uint32) {
	if seat == s.hot() {
		return seat, seat + 1
	}
	first = seat - seat%coachSeats
	return first, min(first+coachSeats, s.count)
}

func (s *seats) key(seat uint32) string { return s.keys[int(seat)*s.keyBytes:][:s.keyBytes] }

func (s *seats) appendKeys(keys []string, r *request) []string {
	for seat := r.seat; seat < r.end(); seat++ {
		keys = append(keys, s.key(seat))
	}
	return keys
}
