package node

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/net/lobby"
	"github.com/harrowgate/tappet/internal/net/security"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestAStrangerGetsOneAnswerAndAUserAnyNumber(t *testing.T) {
	set := security.Set(filepath.Join(t.TempDir(), "credentials"))
	must(t, set.Create())
	node, err := security.OpenNode(set.NodeDir())
	must(t, err)
	reader, err := security.OpenClient(set.LoginDir("reader"))
	must(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	log, page := slog.New(slog.DiscardHandler), strings.Repeat("x", 100_000)
	s := site{log: log, credentials: node, handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/bug" {
			panic("a bug")
		}
		fmt.Fprint(w, page)
	})}
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	go lobby.New(log).Serve(ctx, lobby.Port{Listener: listener, Greet: func(guest *lobby.Guest) { s.greet(ctx, guest) }, Patience: time.Minute})

	const asked = 200
	for _, tc := range []struct {
		method, path, password, body string
		answers                      int
	}{
		{"GET", "/bug", "", "", 0},
		{"GET", "/", "guess", page, 1},
		{"GET", "/", reader.Password, page, asked},
		{"HEAD", "/", reader.Password, "", asked},
	} {
		conn, err := net.Dial("tcp", listener.Addr().String())
		must(t, err)
		defer conn.Close()
		request, _ := http.NewRequest(tc.method, "http://node"+tc.path, nil)
		request.SetBasicAuth(reader.Username, tc.password)
		answers := 0
		for responses := bufio.NewReader(conn); answers < asked; answers++ {
			request.Write(conn)
			response, err := http.ReadResponse(responses, request)
			if err != nil {
				break
			}
			if body, _ := io.ReadAll(response.Body); string(body) != tc.body {
				t.Fatalf("%s got %d bytes", tc.method, len(body))
			}
		}
		if answers != tc.answers {
			t.Errorf("%s %s with the password %q got %d answers, not %d", tc.method, tc.path, tc.password, answers, tc.answers)
		}
	}
}

func TestARequestEndsWithTheNode(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	ended := make(chan error, 1)
	s := site{log: slog.New(slog.DiscardHandler), handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		stop()
		ended <- r.Context().Err()
	})}
	go lobby.New(s.log).Serve(ctx, lobby.Port{Listener: listener, Greet: func(guest *lobby.Guest) { s.greet(ctx, guest) }, Patience: time.Minute})
	conn, err := net.Dial("tcp", listener.Addr().String())
	must(t, err)
	defer conn.Close()
	fmt.Fprint(conn, "GET / HTTP/1.0\r\n\r\n")
	if <-ended == nil {
		t.Error("a profile would hold up the node's exit")
	}
}
