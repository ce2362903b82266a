package dispatch

import "errors"

var errNoFiles = errors.New("the process has too many open files for another connection to a node")

// Files counts links against a process's limit on open files. Its methods are for any goroutine.
type Files interface {
	AddLinks(n int)
	IsOutOfFiles() bool
}

type uncounted struct{}

func (uncounted) AddLinks(int)       {}
func (uncounted) IsOutOfFiles() bool { return false }

// CountLinksIn is for a process that has a client for each of its users. It applies to the links that are opened from now on.
func (c *Client) CountLinksIn(files Files) { c.files.Store(&files) }

func (c *Client) countedBy() Files {
	if files := c.files.Load(); files != nil {
		return *files
	}
	return uncounted{}
}
