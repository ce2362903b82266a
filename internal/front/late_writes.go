package front

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/harrowgate/tappet/internal/core/patience"
)

// lateWrites are those that a cluster address had not answered when their clients gave up.
type lateWrites struct {
	mu     sync.Mutex
	byHash map[uint64][]time.Duration
	until  atomic.Int64
}

func (k *call) mayBeResent() bool { return k.Writes() && !k.MayBlock() && !k.HasToken() }

func (k *call) writeHash() uint64 { return xxh3.HashSeed(k.Unwatched(), k.conn.client.loginHash) }

// noteLateWrites is for the end of a connection's input.
func (c *conn) noteLateWrites() {
	late, now := &c.server.late, c.loop.now
	for k := c.head; k != nil && !c.server.isPlain(); k = k.next {
		if !k.done && now-k.arrived >= patience.GiveUpAfter && k.mayBeResent() {
			late.mu.Lock()
			if now > time.Duration(late.until.Swap(int64(now+patience.ResendWithin))) {
				late.byHash = map[uint64][]time.Duration{}
			}
			late.byHash[k.writeHash()] = append(late.byHash[k.writeHash()], now+patience.ResendWithin)
			late.mu.Unlock()
		}
	}
}

// copiesLateWrite uses one of those up.
func (k *call) copiesLateWrite() bool {
	late, now := &k.conn.server.late, k.conn.loop.now
	if now > time.Duration(late.until.Load()) || !k.mayBeResent() {
		return false
	}
	late.mu.Lock()
	defer late.mu.Unlock()
	all := late.byHash[k.writeHash()]
	if len(all) == 0 || all[len(all)-1] < now {
		return false
	}
	late.byHash[k.writeHash()] = all[:len(all)-1]
	return true
}
