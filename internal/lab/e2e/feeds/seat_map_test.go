package feeds

import (
	"bufio"
	"context"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/harrowgate/tappet/internal/lab/e2e"
)

var picture = flag.String("picture", "", "a PNG file in which to keep a picture of the seat map")

// startSeatMap runs the example as a newcomer would, and returns the address that it prints.
func startSeatMap(t *testing.T) (url string) {
	program := filepath.Join(t.TempDir(), "seat-map")
	if out, err := exec.Command("go", "build", "-o", program, "../../../../examples/seat-map").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	cmd := exec.Command(program, "--listen", "127.0.0.1:0", "--tappet", e2e.Binary, "--kill-every", "0")
	cmd.Stderr = t.Output()
	out, err := cmd.StdoutPipe()
	e2e.NoError(t, err)
	e2e.NoError(t, cmd.Start())
	t.Cleanup(func() {
		e2e.NoError(t, cmd.Process.Signal(os.Interrupt))
		e2e.NoError(t, cmd.Wait())
	})
	line, err := bufio.NewReader(out).ReadString('\n')
	e2e.NoError(t, err)
	return regexp.MustCompile(`http://\S+`).FindString(line)
}

// One page, never reloaded, shows the visitor's hold and its sale, and others' holds that expire, while the leader is killed.
func TestTheSeatMapInABrowser(t *testing.T) {
	t.Parallel()
	e2e.RequireTool(t, "chromium")
	url := startSeatMap(t)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath("chromium"), chromedp.NoSandbox, chromedp.WindowSize(1120, 500))
	ctx, cancel = chromedp.NewExecAllocator(ctx, append(options, chromedp.WSURLReadTimeout(time.Minute))...) // Its first start is slow.
	defer cancel()
	ctx, cancel = chromedp.NewContext(ctx)
	defer cancel()
	e2e.NoError(t, chromedp.Do(ctx, chromedp.Navigate(url)))
	await := func(script string) {
		t.Helper()
		for holds := false; !holds; time.Sleep(100 * time.Millisecond) {
			var err error
			if holds, err = chromedp.Run(ctx, chromedp.Evaluate[bool]("{ const q = s => document.querySelector(s); !!("+script+") }")); err != nil {
				t.Fatalf("%v while waiting for %s", err, script)
			}
		}
	}

	await(`document.querySelectorAll('.seat').length == 224 && q('#nodes .leads')`)
	await(`q('.seat.held.yours') || q('.seat.free').click()`) // Another buyer may be quicker.
	if *picture != "" {
		await(`q('.seat.sold.yours') || q('.seat.held.yours').click()`)
		await(`q('#sold').innerText > 70`)
	}
	await(`q('#nodes .killed') || !(Date.now() < window.clicked + 3000) && (window.clicked = Date.now(), q('#kill').click())`)
	await(`q('#nodes .killed') && q('#nodes .leads')`)
	await(`q('.seat.sold.yours') || (q('.seat.held.yours') ?? q('.seat.free')).click()`)
	await(`q('#expired').innerText > 0 && q('#log .expired') && q('.seat.lapsed') && q('.seat.sold:not(.yours)')`)
	await(`+q('#free').innerText + +q('#held').innerText + +q('#sold').innerText == 224 && q('#live.on')`)
	if *picture != "" {
		await(`q('#log').firstChild.matches('.expired')`)
		png, err := chromedp.Run(ctx, chromedp.FullScreenshot(100))
		e2e.NoError(t, err)
		e2e.NoError(t, os.WriteFile(*picture, png, 0o644))
	}
}
