package script

import "container/list"

// CacheBytesMax is room for 16,000 short scripts, or 100 of the largest that job queues use.
const CacheBytesMax = 32 << 20

// A Cache keeps the scripts that were used most recently. Clients send a script again if it has gone.
// It is for one goroutine, and its zero value is empty.
type Cache struct {
	scripts map[SHA]*list.Element
	byUse   list.List // The most recently used is at the front.
	bytes   int
}

// Get returns the named script, or nil.
func (c *Cache) Get(sha SHA) *Script {
	e := c.scripts[sha]
	if e == nil {
		return nil
	}
	c.byUse.MoveToFront(e)
	return e.Value.(*Script)
}

// Add keeps a script, unless it failed to compile.
func (c *Cache) Add(s *Script) {
	if s.Err != nil || c.Get(s.SHA) != nil {
		return
	}
	if c.scripts == nil {
		c.scripts = map[SHA]*list.Element{}
	}
	c.scripts[s.SHA] = c.byUse.PushFront(s)
	for c.bytes += s.HeldBytes(); c.bytes > CacheBytesMax; {
		oldest := c.byUse.Remove(c.byUse.Back()).(*Script)
		delete(c.scripts, oldest.SHA)
		c.bytes -= oldest.HeldBytes()
	}
}

// Len is the number of scripts that are kept.
func (c *Cache) Len() int { return len(c.scripts) }
