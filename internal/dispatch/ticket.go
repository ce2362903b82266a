package dispatch

import (
	"cmp"
	cryptorand "crypto/rand"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/google/uuid"

	"github.com/harrowgate/tappet/internal/core/retry"
	"github.com/harrowgate/tappet/internal/resp"
)

// A ticket lets one connection mark attempts as their tokens' first. Each must have a later token than the last.
type ticket struct {
	text string
	last int64 // the time of the last token, in ticks
	// Each connection draws its own seed, so copies of a machine soon part ways. To ask the system for every token costs far more.
	random *rand.ChaCha8

	// With Options.ClusterTime, tokens go by the node's last word and the monotonic time since.
	told    atomic.Pointer[toldTime]
	askedAt time.Time
	known   *atomic.Pointer[toldTime] // It is routes.knownTime, which stands in for a guess.
}

type toldTime struct {
	was, at time.Time
	guessed bool
}

// askTimeEvery lets a write that was refused for its token's time succeed well before a forwarder's deadline.
const askTimeEvery = 250 * time.Millisecond

func (t *ticket) learnTime(g resp.Greeting, err error) {
	if err != nil {
		return
	}
	told := &toldTime{time.UnixMilli(g.UnixMilli), time.Now(), g.Guessed}
	if t.told.Store(told); !told.guessed {
		t.known.Store(told)
	}
}

func (t *ticket) time(now time.Time) time.Time {
	told := t.told.Load()
	if told == nil {
		return now
	}
	if told.guessed {
		told = cmp.Or(t.known.Load(), told)
	}
	return told.was.Add(now.Sub(told.at))
}

// guess returns the time by which tokens are dated, if that is only a node's guess.
func (t *ticket) guess() *toldTime {
	if told := t.told.Load(); told != nil && told.guessed && t.known.Load() == nil {
		return told
	}
	return nil
}

// bearsOut reports whether a time that is known, if any is, shows that tokens which were dated by a guess will be accepted.
func (known *toldTime) bearsOut(guess *toldTime) bool {
	return known != nil && known.was.Add(guess.at.Sub(known.at)).Sub(guess.was).Abs() < 15*time.Second
}

// marks is false only for a request that is within some bytes or words of the most that a node reads.
func (t *ticket) marks(r *Request) bool {
	const framingBytesMax = len("$5\r\nFIRST\r\n$9999\r\n\r\n")
	return r.fits(2, framingBytesMax+len(t.text)+len(uuid.UUID{}))
}

// nextToken returns a UUIDv7. Those of uuid.NewV7 rise for as long as the process lives, and so would never
// follow a clock that is set back.
func (t *ticket) nextToken(now time.Time) uuid.UUID {
	t.last = max(t.last+1, retry.Ticks(t.time(now)))
	if t.random == nil {
		var seed [32]byte
		_, _ = cryptorand.Read(seed[:]) // It never fails.
		t.random = rand.NewChaCha8(seed)
	}
	return retry.NewToken(t.last, t.random.Uint64())
}

// isAhead reports whether the clock has been set back by over a second. Only a new connection's tokens can follow it.
func (t *ticket) isAhead(now time.Time) bool {
	return t.last > retry.Ticks(t.time(now).Add(time.Second))
}
