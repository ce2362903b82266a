package front

import (
	"golang.org/x/sys/unix"

	"github.com/harrowgate/tappet/internal/net/lobby"
)

// Each connection takes an open file. A command that waits through a plain address takes a second, for its connection to the leader.

const (
	// Clients must never take the descriptors that the log and the peers need.
	filesReserved = 1024

	errNoFile = "TRYAGAIN too many clients are blocked for this process's limit on open files; nothing was done"
)

// filesForClients returns how many files those who have logged in may take.
func filesForClients() int {
	files, forGuests := lobby.Files()
	return files - forGuests - min(files/4, filesReserved)
}

// widenFileTable has the kernel make room for so many descriptors at once. Linux would otherwise double its table as they come,
// and each time hold up every new connection for about 30 ms.
func widenFileTable(files int) {
	if fd, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, files); err == nil {
		unix.Close(fd)
	}
}

// connectionsAllowed is ConnectionsMax, or less while waits have the files.
func (s *Server) connectionsAllowed() int {
	return min(s.config.ConnectionsMax, s.files-int(s.connections.waits.Load()))
}

// hasTooManyWaits leaves some files for new connections, such as that of a client that would end the waits.
func (s *Server) hasTooManyWaits() bool {
	return int(s.connections.all.Load()+s.connections.waits.Load()) > s.files-s.files/connectionParts
}
