package poll

import (
	"testing"
	"time"
)

func TestCourteousWorkGivesWayButIsNotStarved(t *testing.T) {
	const pieces, piece = 10_000, 200 * time.Microsecond
	for wait, want := range map[time.Duration]int{0: pieces, 2 * piece: pieces, 100 * piece: pieces * courtesyWaitsPerWork / 100} {
		var c Courtesy
		now, yields := time.Now(), 0
		for range pieces {
			now = now.Add(piece)
			c.giveWay(func() time.Time { return now }, func() { now, yields = now.Add(wait), yields+1 })
		}
		if yields < want || yields > want+1 {
			t.Errorf("with waits of %v, it gave way %d times, want %d", wait, yields, want)
		}
	}
}
