// Package inside tests the ways to look inside a serving cluster, with the real outside tools.
package inside

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"regexp"
	"sync"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/resp"
)

func TestMain(m *testing.M) { e2e.Main(m) }

func startProxy(t *testing.T, c *lab.Cluster) (addr string) {
	p, err := c.StartProxy(t.Context())
	e2e.NoError(t, err)
	t.Cleanup(p.Stop)
	return p.Addr
}

// startTool runs an outside server until the test ends. Its last flag is completed with the address that it is to listen on.
func startTool(t *testing.T, argv ...string) (url string) {
	e2e.RequireTool(t, argv[0])
	addr, err := lab.FreeAddr(0)
	e2e.NoError(t, err)
	argv[len(argv)-1] += addr
	tool := &lab.Process{Name: argv[0], Log: filepath.Join(t.TempDir(), "log"), Argv: argv}
	e2e.NoError(t, tool.Start())
	t.Cleanup(tool.Kill)
	return "http://" + addr
}

func dial(t *testing.T, as resp.Dialer, addr string) *resp.Conn {
	conn, err := as.Dial(t.Context(), addr)
	e2e.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	return conn
}

// repeat has a named connection send a pipeline of commands after each pause, whatever their replies, until the test ends.
func repeat(t *testing.T, conn *resp.Conn, name string, every time.Duration, depth int, command func(i int) []string) {
	_, err := conn.Do(t.Context(), "CLIENT", "SETNAME", name)
	e2e.NoError(t, err)
	var sending sync.WaitGroup
	t.Cleanup(sending.Wait)
	sending.Go(func() {
		defer context.AfterFunc(t.Context(), func() { conn.Close() })()
		for i := 0; err == nil && pause.For(t.Context(), every); {
			var pipeline []byte
			for range depth {
				pipeline, i = resp.AppendCommand(pipeline, command(i)...), i+1
			}
			_, err = conn.Write(pipeline)
			for n := 0; n < depth && err == nil; n++ {
				_, err = conn.Replies.Read()
			}
		}
	})
}

func fetch(ctx context.Context, url string, as resp.Dialer) (status int, body string, _ error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return 0, "", err
	}
	request.SetBasicAuth(as.Username, as.Password)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, "", err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	return response.StatusCode, string(text), err
}

// awaitText waits until one text that get returns matches all of the patterns.
func awaitText(t *testing.T, get func() (string, error), patterns ...string) (text string) {
	t.Helper()
	e2e.Eventually(t, func() (err error) {
		text, err = get()
		for _, pattern := range patterns {
			if err == nil && !regexp.MustCompile(pattern).MatchString(text) {
				err = fmt.Errorf("no %s in:\n%s", pattern, text)
			}
		}
		return err
	})
	return text
}

func page(t *testing.T, url string) func() (string, error) {
	return func() (string, error) {
		_, body, err := fetch(t.Context(), url, resp.Dialer{})
		return body, err
	}
}

// answer returns the reply to a command, with all its fields.
func answer(t *testing.T, conn *resp.Conn, command ...string) func() (string, error) {
	return func() (string, error) {
		v, err := conn.Do(t.Context(), command...)
		return fmt.Sprint(v), err
	}
}
