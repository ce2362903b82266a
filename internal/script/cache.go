package script

import (
	"container/list"
	"log/slog"

	"github.com/harrowgate/tappet/internal/core/command"
)

// CacheBytesMax is room for 10,000 short scripts, or 100 of the largest that job queues use.
const CacheBytesMax = 32 << 20

// A Cache keeps the scripts that were used most recently. Clients send a script again if it has gone.
// It is for one goroutine, and its zero value is empty.
type Cache struct {
	scripts map[string]*list.Element
	byUse   list.List // The most recently used is at the front.
	bytes   int
}

type cached struct {
	*Script
	bytes int // As the cache last counted them.
}

// Get returns the named script, or nil if there is none or it is known not to compile.
func (c *Cache) Get(sha []byte) *Script {
	s := c.use(sha)
	if s == nil || s.isFunction || s.Compiled() && s.err != nil {
		return nil
	}
	return s
}

// Load returns the script that has this source, and keeps it. It does not compile it.
func (c *Cache) Load(source []byte, log *slog.Logger) (*Script, error) {
	if len(source) > sourceBytesMax {
		return nil, errSourceSize
	}
	sha := Sum(source)
	s := c.use(sha[:])
	if s == nil {
		s = New(source, log)
		c.add(s)
	}
	return s, nil
}

// Function returns the script that stands for a function, and keeps it, so that it learns how long that takes.
func (c *Cache) Function(name []byte, log *slog.Logger) *Script {
	s := c.use(append(append(make([]byte, 0, 64), command.FunctionPrefix...), name...))
	if s == nil {
		s = NewFunction(string(name), log)
		c.add(s)
	}
	return s
}

func (c *Cache) use(sha []byte) *Script {
	e := c.scripts[string(sha)]
	if e == nil {
		return nil
	}
	c.byUse.MoveToFront(e)
	return e.Value.(*cached).Script
}

func (c *Cache) add(s *Script) {
	if c.scripts == nil {
		c.scripts = map[string]*list.Element{}
	}
	c.scripts[s.sha] = c.byUse.PushFront(&cached{Script: s})
	c.Reweigh(s)
}

// Reweigh must be called for a script once it has been compiled.
func (c *Cache) Reweigh(s command.Script) {
	e := c.scripts[s.SHA()]
	if e == nil {
		return
	}
	entry := e.Value.(*cached)
	bytes := HeldBytes(entry.Script)
	c.bytes, entry.bytes = c.bytes+bytes-entry.bytes, bytes
	for c.bytes > CacheBytesMax {
		oldest := c.byUse.Remove(c.byUse.Back()).(*cached)
		delete(c.scripts, oldest.sha)
		c.bytes -= oldest.bytes
	}
}
