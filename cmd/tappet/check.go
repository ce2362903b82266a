package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"runtime/debug"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/harrowgate/tappet/check"
	"github.com/harrowgate/tappet/internal/lab"
)

func init() {
	options := check.Options{MemoryBytesMax: check.DefaultMemoryBytesMax}
	var asJSON, follow bool
	var page string
	cmd := &cobra.Command{
		Use:   "check FILE...",
		Short: "Decide whether a recorded history is linearizable",
		Long: `Checks one history of any key-value store, given in one or more files: JSON Lines, or a Jepsen
history, compressed with zstd or not; - is standard input. The answer is valid, a minimal
counterexample, or inconclusive. A history that could not be checked to the end is never called valid.

Exit status: 0 valid; 1 invalid; 2 unusable input; 3 inconclusive.`,
		Example: `  tappet check history.jsonl.zst
  tappet check --html why.html etcd_000.log
  my-test | tappet check --follow --initial any -
  tappet check --clock-error 2ms machine-*.jsonl`,
		RunE: func(cmd *cobra.Command, paths []string) error {
			if page != "" {
				if err := lab.CheckPage(page); err != nil {
					return exitError{2, err}
				}
			}
			run := check.Files
			if follow {
				run = followFile
			}
			if follow && !cmd.Flags().Changed("memory") {
				options.MemoryBytesMax = check.DefaultFollowMemoryBytesMax
			}
			if follow { // neither the plan nor the collector counts the program, or the batch in hand
				options.MemoryBytesMax -= min(check.FollowReserveBytes, options.MemoryBytesMax/2)
			}
			debug.SetMemoryLimit(options.MemoryBytesMax)
			options.Progress = showProgress()
			result, err := run(cmd.Context(), paths, options)
			if err != nil {
				return exitError{2, err}
			}
			if asJSON {
				err = json.NewEncoder(os.Stdout).Encode(result)
			} else {
				_, err = fmt.Println(result)
			}
			if page != "" {
				err = errors.Join(err, lab.WritePage(page, result.WriteHTML))
			}
			if status := result.Verdict.ExitStatus(); status != 0 {
				return exitError{status, err}
			} else if err != nil {
				return exitError{2, err}
			}
			return nil
		},
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	// JSON is for programs, so turn it on in scripts; it is off because people read the default. No gain was measured. See
	// journal/checker-explanations.md.
	flags.BoolVar(&asJSON, "json", false, "print the result as one JSON object")
	flags.StringVar(&page, "html", "", "also write it to this file as a page, with a counterexample drawn as a timeline")
	// Following stops at the first wrong answer, and needs no disk: 258M operations took about 900 MB. It is off because it commits to
	// guesses, so it can be inconclusive where a whole file is not. Turn it on beside a long run. See journal/checker-live.md.
	flags.BoolVar(&follow, "follow", false, "check a stream as it comes, as far as its latest watermark, or a file as it grows; stop at the first fault")
	flags.DurationVar(&options.LagMax, "max-lag", time.Minute, "with --follow, give up when a line has waited this long to be checked; 0 makes the writer wait instead")
	flags.StringVar((*string)(&options.Format), "format", "", "jsonl or jepsen (default: detected)")
	flags.TextVar(&options.Initial, "initial", check.Initial{}, "what each key holds at first: absent, any, an integer, or value:TEXT")
	flags.DurationVar(&options.Timeout, "timeout", 0, "search for up to this long (default: 2 minutes for keys that prove hard)")
	flags.Var((*size)(&options.MemoryBytesMax), "memory", "memory to plan for; the rest of a history waits in TMPDIR (with --follow, 900 MiB and no file)")
	flags.Lookup("memory").DefValue = humanize.IBytes(check.DefaultMemoryBytesMax)
	// These are off by default: check.Options says what each gains, why it is off, and when to set it.
	flags.DurationVar(&options.ClockError, "clock-error", 0, "how far a recorded time may be from the truth, if several processes recorded")
	flags.Float64Var(&options.ClockRateError, "clock-rate-error", 0, "the share, such as 0.001, by which the store's clock may run fast and end an expiry early")
	flags.DurationVar(&options.UnknownWithin, "unknown-within", 0, "how long after its call a write of unknown outcome can still take effect (default: for ever)")
	flags.BoolVar(&options.OneClock, "one-clock", false, "files that have watermarks but no epoch took their times from one clock")
	flags.BoolVar(&options.OneRecorder, "one-recorder", false, "a file whose watermarks name no recorder was not joined from several")
	flags.BoolVar(&options.StrictCAS, "strict-cas", false, "a Jepsen :cas that fails with no :error found another value")
	root.AddCommand(cmd)
}

// showProgress prints a line every two seconds, so a quick check prints none.
func showProgress() func(check.Progress) {
	start := time.Now()
	shown := start
	return func(p check.Progress) {
		for _, u := range p.GaveUp {
			fmt.Fprintf(os.Stderr, "%4s  following: gave up on %s\n", time.Since(start).Round(time.Second), u)
		}
		if time.Since(shown) < 2*time.Second {
			return
		}
		shown = time.Now()
		fmt.Fprintf(os.Stderr, "%4s  %s\n", time.Since(start).Round(time.Second), p)
	}
}

func followFile(ctx context.Context, paths []string, options check.Options) (check.Result, error) {
	if len(paths) != 1 || options.Format == check.Jepsen {
		return check.Result{}, errors.New("--follow takes one stream of JSON Lines; - is standard input")
	}
	return check.FollowFile(ctx, paths[0], options)
}
