package main

import (
	"os"
	"time"

	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"
)

// transferBar shows one phase after another, if standard error is a terminal.
type transferBar struct {
	phase string
	done  int64
	bar   *progressbar.ProgressBar
}

// show takes a total of -1 when it is unknown.
func (b *transferBar) show(phase string, done, total int64) {
	if phase != b.phase || done < b.done {
		b.clear()
		b.phase = phase
		if total != 0 && term.IsTerminal(int(os.Stderr.Fd())) {
			b.bar = progressbar.NewOptions64(total, progressbar.OptionSetDescription(phase), progressbar.OptionSetWriter(os.Stderr),
				progressbar.OptionShowBytes(true), progressbar.OptionShowCount(), progressbar.OptionSetWidth(25),
				progressbar.OptionSetSpinnerChangeInterval(0), progressbar.OptionThrottle(100*time.Millisecond))
		}
	}
	b.done = done
	if b.bar != nil {
		_ = b.bar.Set64(done) // it fails only to draw
	}
}

func (b *transferBar) clear() {
	if b.bar != nil {
		_ = b.bar.Clear()
		b.bar = nil
	}
}
