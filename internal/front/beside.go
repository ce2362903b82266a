package front

import (
	"sync"
	"sync/atomic"

	"github.com/harrowgate/tappet/internal/front/audience"
)

// A node's two addresses have a loop each, but share its memory. Each counts what the other holds of a pool as taken, up to half of
// that pool. So neither can starve the other, and one that has more than its half gives way as the other comes to need it.

// besideStepBytes is how roughly a loop tells the other what it holds, since each change wakes that one.
const besideStepBytes = 1 << 20

// An addressPair is what the servers of one process have in common.
type addressPair struct {
	loops [2]atomic.Pointer[loop]
	users sync.Map // For each user's name, it has a *userReplies.
}

// userReplies count the replies of all of one user's clients, at each address.
type userReplies [2]replyAccount

// A side is a loop's place in its pair.
type side struct {
	pair  *addressPair
	index int

	shownBuffers, shownParcels, shownReplies atomic.Int64 // The other loop reads these.
	limits                                   [pools]int   // These are what the other loop leaves of the pools.

	overdraft replyAccount // These replies of writes found no room in the pool, and take nothing of its reserve.
}

// joinPair is for a loop that has yet to run.
func (l *loop) joinPair(beside *Server) {
	l.pair, l.limits = new(addressPair), poolBytes
	if beside != nil {
		l.pair, l.index = beside.loop.pair, 1
	}
	l.pair.loops[l.index].Store(l)
}

// other returns nil if the process has only this address.
func (s *side) other() *loop { return s.pair.loops[1-s.index].Load() }

func takenBeside(held int64, pool int) int { return min(int(held), pool/2) }

// divideMemory tells the other loop what this one holds, and brings this one's limits up to date.
func (l *loop) divideMemory() {
	other := l.other()
	if other == nil {
		return
	}
	show := func(shown *atomic.Int64, bytes int) {
		if change := int64(bytes) - shown.Load(); max(change, -change) >= besideStepBytes {
			shown.Add(change)
			other.poller.Wake()
		}
	}
	show(&l.shownBuffers, l.held[buffers])
	show(&l.shownParcels, l.room.ParcelBytes)
	show(&l.shownReplies, l.replies.bytes())
	// Replies that have passed their pool cannot be taken back. So the buffers and messages of both addresses each make room for a quarter of those.
	excess := max(0, l.replies.bytes()+int(other.shownReplies.Load())-replyPoolBytes-replyReserveBytes)
	takenOf := func(pool int, shown *atomic.Int64) int { return takenBeside(shown.Load(), pool) + min(excess, pool)/4 }
	taken := takenOf(poolBytes[buffers], &other.shownBuffers)
	l.limits[buffers], l.limits[calls] = poolBytes[buffers]-taken, poolBytes[calls]-taken/2 // Calls alone must not fill the buffers.
	l.room.ParcelBytesMax = audience.ParcelPoolBytes - takenOf(audience.ParcelPoolBytes, &other.shownParcels)
}

// repliesBeside returns what the other address takes of the pool of replies. Any goroutine may ask.
func (l *loop) repliesBeside() int {
	if other := l.other(); other != nil {
		return takenBeside(other.replies.Load(), replyPoolBytes)
	}
	return 0
}

// repliesOfUser returns the accounts of a connection's user, or nil where there are no logins.
func (l *loop) repliesOfUser(c *conn) *userReplies {
	if l.server.config.Users == nil {
		return nil
	}
	accounts, _ := l.pair.users.LoadOrStore(c.origin.login.Name(), new(userReplies))
	return accounts.(*userReplies)
}
