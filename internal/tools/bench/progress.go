package bench

import (
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"
)

// ProgressBar returns a function that shows on standard error what share of a task is done.
// Off a terminal it writes a line for each tenth.
func ProgressBar(task string) func(share float64) {
	const steps = 1000
	var mu sync.Mutex
	var bar *progressbar.ProgressBar
	shown, terminal := 0, term.IsTerminal(int(os.Stderr.Fd()))
	return func(share float64) {
		mu.Lock()
		defer mu.Unlock()
		step := int(share*steps + 0.5)
		switch {
		case step <= shown:
			return
		case terminal:
			if bar == nil {
				bar = progressbar.NewOptions(steps, progressbar.OptionSetDescription(task), progressbar.OptionSetWriter(os.Stderr),
					progressbar.OptionThrottle(100*time.Millisecond), progressbar.OptionOnCompletion(func() { fmt.Fprintln(os.Stderr) }))
			}
			_ = bar.Set(step) // a bar that cannot be drawn is no reason to stop
		case step*10/steps > shown*10/steps:
			fmt.Fprintf(os.Stderr, "%s: %d%%\n", task, step*100/steps)
		}
		shown = step
	}
}
