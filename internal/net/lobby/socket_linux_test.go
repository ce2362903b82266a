package lobby

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harrowgate/tappet/internal/net/tcp"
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

// A paused node finds thousands of these when it wakes.
func TestNoTimeIsSpentOnAGuestWhoGaveUpInTheKernelsQueue(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	for name, leaves := range map[string]bool{"one who has left": true, "one who still waits": false} {
		client, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer client.Close()
		if client.Write([]byte("hello")); leaves {
			client.Close()
		}
		time.Sleep(promptWithin + 100*time.Millisecond)
		conn, err := listener.Accept()
		if err != nil {
			t.Fatal(err)
		}
		l, greeted := newLobby(), false
		g := l.newGuest(conn, tcp.Source(conn))
		g.enter(l.newPort(&l.strangers), 0)
		if g.visit(t.Context(), Port{Greet: func(*Guest) { greeted = true }, Patience: time.Hour}); greeted == leaves {
			t.Errorf("%s was greeted: %v", name, greeted)
		}
	}
}
