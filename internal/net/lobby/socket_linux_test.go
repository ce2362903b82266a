package lobby

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

// polled reports whether any epoll set of this process has the socket, so that a packet would wake a thread.
func polled(inode uint64) bool {
	files, _ := filepath.Glob("/proc/self/fdinfo/*")
	for _, file := range files {
		if info, _ := os.ReadFile(file); bytes.Contains(info, fmt.Appendf(nil, " ino:%x ", inode)) {
			return true
		}
	}
	return false
}

func TestWhatAGuestSendsOutOfTurnWakesNobody(t *testing.T) {
	const replyBytes = 32 << 20
	for name, wish := range map[string]string{"it waits for a turn": "r", "its reply is not read": "w"} {
		t.Run(name, func(t *testing.T) {
			l, inodes := newLobby(), make(chan uint64, 1)
			conn := serve(t, l, func(g *Guest) {
				var stat unix.Stat_t
				g.raw().Control(func(fd uintptr) { unix.Fstat(int(fd), &stat) })
				if !polled(stat.Ino) {
					t.Error("the test cannot see what is polled")
				}
				l.mu.Lock()
				l.free-- // so there is no next turn
				l.mu.Unlock()
				if wish == "r" {
					g.endTurn()
				}
				inodes <- stat.Ino
				if wish == "r" {
					g.Read(make([]byte, 1))
				}
				g.Write(make([]byte, replyBytes))
				g.Read(make([]byte, 1)) // to close on input that is unread would reset the reply away
			})(wish)
			inode := <-inodes
			await(t, l, "it is muted", func() bool { return !polled(inode) })
			l.mu.Lock()
			l.free++
			l.grant()
			l.mu.Unlock()
			if _, err := io.CopyN(io.Discard, conn, replyBytes); err != nil {
				t.Errorf("afterwards: %v", err)
			}
		})
	}
}
