package wal

// A Queue makes one write at a time durable, with no thread waiting for it. Reap may be called beside Submit.
type Queue interface {
	// Submit begins to write Blocks over ones that the file has already. The caller keeps them, unchanged, until Reap is done.
	// It asks the system not to wait, but on a sick or frozen disk that is no promise.
	Submit(f File, blocks []byte, offset int64)
	// Reap never waits. An error is ErrSync; or errors.ErrUnsupported, if no
	// such write will ever work; or else says that this one needs WriteAt and Sync.
	Reap() (done bool, err error)
	// Descriptor is readable whenever Reap would be done.
	Descriptor() int
	// Close waits for the write that is under way.
	Close()
}
