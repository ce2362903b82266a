package front

import (
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/script"
)

// A scriptCache is the one script.Cache that all the loops of a server share.
type scriptCache struct {
	mu    sync.Mutex
	cache script.Cache
}

func (c *scriptCache) get(sha []byte) *script.Script {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.cache.Get(sha)
}

func (c *scriptCache) load(source []byte, log *slog.Logger) (*script.Script, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.cache.Load(source, log)
}

func (c *scriptCache) function(name []byte, log *slog.Logger) *script.Script {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.cache.Function(name, log)
}

func (c *scriptCache) reweigh(s command.Script) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.cache.Reweigh(s)
}

func (c *scriptCache) flush() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.cache = script.Cache{}
}

// scriptsInUse counts the scripts of a loop's calls that are in the store, which stay alive even if the cache drops them.
// Each counts once, however many of those calls share it.
type scriptsInUse struct {
	calls map[command.Script]int
	bytes atomic.Int64
}

// mayCompile reports false while so many scripts are in use that the compiling of new ones must stop.
func (s *Server) mayCompile() bool {
	var bytes int64
	for _, l := range s.loops {
		bytes += l.scriptsInUse.bytes.Load()
	}
	return bytes <= script.CacheBytesMax
}

// hold is for a call whose scripts have been compiled.
func (u *scriptsInUse) hold(k *call) {
	if u.calls == nil {
		u.calls = map[command.Script]int{}
	}
	for _, s := range k.Scripts() {
		k.usesScripts = true
		if u.calls[s]++; u.calls[s] == 1 {
			u.bytes.Add(int64(script.HeldBytes(s)))
		}
	}
}

// drop takes the scripts from a call that has been answered, since its reply may wait long.
func (u *scriptsInUse) drop(k *call) {
	defer k.DropScripts()
	if !k.usesScripts {
		return
	}
	for _, s := range k.Scripts() {
		if u.calls[s]--; u.calls[s] == 0 {
			delete(u.calls, s)
			u.bytes.Add(-int64(script.HeldBytes(s)))
		}
	}
}
