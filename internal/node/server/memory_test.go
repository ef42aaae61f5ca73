package server

import "testing"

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
