package front

import (
	"golang.org/x/sys/unix"

	"github.com/harrowgate/tappet/internal/net/lobby"
)

// Each connection takes an open file. So does each of a forwarder's links to the nodes, and a command that waits through a forwarder has one of its own.

const (
	// Clients must never take the descriptors that the log and the peers need.
	filesReserved = 1024

	errNoFile = "TRYAGAIN too many clients are blocked for this process's limit on open files; nothing was done"
)

// filesForClients returns how many files those who have logged in may take, and how many more are kept for their links.
func filesForClients() (forClients, forLinks int) {
	files, forGuests := lobby.Files()
	reserved := min(files/4, filesReserved)
	return files - forGuests - reserved, reserved / 4
}

// widenFileTable has the kernel make room for so many descriptors at once. Linux would otherwise double its table as they come,
// and each time hold up every new connection for about 30 ms.
func widenFileTable(files int) {
	if fd, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, files); err == nil {
		unix.Close(fd)
	}
}

// ConnectionsMax is that of the configuration, or what the limit on open files allows.
func (s *Server) ConnectionsMax() int { return s.config.ConnectionsMax }

// connectionsAllowed is ConnectionsMax, or less while waits and links have the files.
func (s *Server) connectionsAllowed() int {
	return min(s.config.ConnectionsMax, s.files-int(s.connections.outgoing.Load()))
}

func (s *Server) filesLeft() int {
	return s.files - int(s.connections.all.Load()+s.connections.outgoing.Load())
}

// AddLinks counts so many more of a forwarder's links, or fewer if it is negative.
func (s *Server) AddLinks(n int) { s.connections.outgoing.Add(int64(n)) }

// hasTooManyWaits leaves some files for new connections, such as that of a client that would end the waits.
func (s *Server) hasTooManyWaits() bool { return s.filesLeft() < s.files/connectionParts }

// IsOutOfFiles says that the links which are counted must not all be opened.
func (s *Server) IsOutOfFiles() bool { return s.filesLeft() < -s.linkFiles }
