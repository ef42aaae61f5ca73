package server

import (
	"errors"
	"testing"
)

func TestANodeStartsIfItFitsWhateverItsIndexIsEstimatedAt(t *testing.T) {
	for _, c := range []struct {
		estimate, held int64 // in MiB, of 256
		starts         bool
	}{
		{200, 150, true},
		{500, 255, true},
		{20, 300, true}, // a backlog, which will pass
		{300, 257, false},
	} {
		err := checkFit(256<<20, c.estimate<<20, func(bytes int64) bool { return c.held<<20 > bytes })
		if (err == nil) != c.starts {
			t.Errorf("%+v: got %v", c, err)
		}
	}
}

func TestANodeIsNotReadyUntilItIsKnownToFit(t *testing.T) {
	s := &server{fits: make(chan struct{})}
	if s.onceItFits(t.Context(), nil) == nil {
		t.Error("it is ready, and may yet exit")
	}
	close(s.fits)
	for _, unready := range []error{nil, errors.New("behind")} {
		if err := s.onceItFits(t.Context(), unready); !errors.Is(err, unready) {
			t.Errorf("got %v, want %v", err, unready)
		}
	}
}
