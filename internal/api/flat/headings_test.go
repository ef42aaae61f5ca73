package flat

import (
	"fmt"
	"strings"
	"testing"
)

func TestLabelsThatDifferOnlyInCaseGetShortHeadings(t *testing.T) {
	labels := []string{"label_10_aaaaaaaa"}
	for i := range 256 {
		labels = append(labels, strings.NewReplacer("0", "a", "1", "A").Replace(fmt.Sprintf("%08b", i)))
	}
	headings, seen := LabelHeadings(labels, []string{"label_11_aaaaaaaa"}), map[string]bool{"label_11_aaaaaaaa": true}
	for i, heading := range headings {
		if len(heading) > 64 || seen[strings.ToLower(heading)] || !strings.HasSuffix(heading, labels[i]) {
			t.Fatalf("%s has the heading %s", labels[i], heading)
		}
		seen[strings.ToLower(heading)] = true
	}
	if headings[3] != "label_label_aaaaaaAa" {
		t.Errorf("the third is %s", headings[3])
	}
}
