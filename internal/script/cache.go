package script

import "container/list"

// CacheBytesMax is room for 16,000 short scripts, or 100 of the largest that job queues use.
const CacheBytesMax = 32 << 20

// A Cache keeps the scripts that were used most recently. Clients send a script again if it has gone.
// It is for one goroutine, and its zero value is empty.
type Cache struct {
	scripts map[string]*list.Element
	byUse   list.List // The most recently used is at the front.
	bytes   int
}

// Get returns the named script, or nil.
func (c *Cache) Get(sha []byte) *Script {
	e := c.scripts[string(sha)]
	if e == nil {
		return nil
	}
	c.byUse.MoveToFront(e)
	return e.Value.(*Script)
}

// Add keeps a script.
func (c *Cache) Add(s *Script) {
	if c.scripts[s.sha] != nil {
		return
	}
	if c.scripts == nil {
		c.scripts = map[string]*list.Element{}
	}
	c.scripts[s.sha] = c.byUse.PushFront(s)
	c.bytes += s.HeldBytes()
	for c.bytes > CacheBytesMax {
		oldest := c.byUse.Remove(c.byUse.Back()).(*Script)
		delete(c.scripts, oldest.sha)
		c.bytes -= oldest.HeldBytes()
	}
}

// Len is the number of scripts that are kept.
func (c *Cache) Len() int { return len(c.scripts) }
