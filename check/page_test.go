package check_test

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/cockroachdb/datadriven"

	"github.com/harrowgate/tappet/check"
)

// seen asks the browser what it drew, and which labels are cut off or lie on each other.
const seen = `(() => {
	const boxes = s => [...document.querySelectorAll(s)].map(e => e.getBoundingClientRect()).filter(b => b.width + b.height > 0)
	const [chart] = boxes('svg'), labels = boxes('svg text')
	const meet = (a, b) => a != b && a.left < b.right && b.left < a.right && a.top + 3 < b.bottom && b.top + 3 < a.bottom
	const bad = labels.filter(a => a.left < chart.left - 1 || a.right > chart.right + 1 || labels.some(b => meet(a, b)))
	return document.querySelector('h1').innerText + ': ' + ['.guilty rect', '.arrow', '.deadline path', '.fault rect', '.around rect']
		.map(s => boxes(s).length + ' ' + s.slice(1).split(' ')[0]).join(', ') + ', ' + bad.length + ' unreadable'
})()`

// With -keep, this leaves a picture of each page.
func TestEachAnomalyIsDrawn(t *testing.T) {
	if _, err := exec.LookPath("chromium"); err != nil && os.Getenv("CI") == "" {
		t.Skip("chromium is not installed")
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath("chromium"), chromedp.NoSandbox, chromedp.WindowSize(1060, 400))
	ctx, cancel := chromedp.NewExecAllocator(t.Context(), options...)
	defer cancel()
	ctx, cancel = chromedp.NewContext(ctx)
	defer cancel()

	var drawn []string
	datadriven.RunTest(t, "testdata/transcripts/anomalies", func(t *testing.T, d *datadriven.TestData) string {
		t.Chdir(t.TempDir())
		result, err := check.Files(ctx, []string{writeFile(t, "", "history.jsonl", d.Input)}, check.Options{})
		var page bytes.Buffer
		if err != nil || result.WriteHTML(&page) != nil {
			t.Fatal(err)
		}
		path, _ := filepath.Abs(writeFile(t, "", "page.html", page.String()))
		if err := chromedp.Do(ctx, chromedp.Navigate("file://"+path)); err != nil {
			t.Fatal(err)
		}
		text, err := chromedp.Run(ctx, chromedp.Evaluate[string](seen))
		if drawn = append(drawn, text); err == nil && *keepDir != "" {
			var picture []byte
			picture, err = chromedp.Run(ctx, chromedp.FullScreenshot(100))
			writeFile(t, *keepDir, fmt.Sprintf("%d-%s.png", len(drawn), result.Anomaly), string(picture))
		}
		if err != nil {
			t.Fatal(err)
		}
		return d.Expected
	})
	const want = `
Stale read: 1 guilty, 1 arrow, 0 deadline, 1 fault, 3 around, 0 unreadable
Lost write: 1 guilty, 1 arrow, 1 deadline, 1 fault, 2 around, 0 unreadable
Lost write: 1 guilty, 1 arrow, 0 deadline, 0 fault, 0 around, 0 unreadable
Applied twice: 1 guilty, 1 arrow, 0 deadline, 0 fault, 1 around, 0 unreadable
Applied twice: 1 guilty, 0 arrow, 0 deadline, 0 fault, 0 around, 0 unreadable
Torn write: 1 guilty, 0 arrow, 0 deadline, 0 fault, 0 around, 0 unreadable
Early expiry: 1 guilty, 1 arrow, 1 deadline, 0 fault, 1 around, 0 unreadable
Cycle: 1 guilty, 8 arrow, 0 deadline, 0 fault, 0 around, 0 unreadable
Cycle: 1 guilty, 2 arrow, 0 deadline, 0 fault, 0 around, 0 unreadable
Phantom value: 1 guilty, 1 arrow, 0 deadline, 0 fault, 0 around, 0 unreadable`
	if got := "\n" + strings.Join(drawn, "\n"); got != want {
		t.Errorf("got%s\nwant%s", got, want)
	}
}
