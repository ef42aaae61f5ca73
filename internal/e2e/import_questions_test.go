package e2e

import (
	"fmt"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/shardline/shardline/client"
)

var offeredCommand = regexp.MustCompile(`(?m)^ +(\S*shardline\S* import .*)$`)

// runOffered runs in a shell each command that an import has printed, and returns how many there were.
func (s *site) runOffered(failure error) int {
	if _, err := exec.LookPath("bash"); err != nil {
		s.t.Skip(err)
	}
	commands := offeredCommand.FindAllStringSubmatch(fmt.Sprint(failure), -1)
	for _, command := range commands {
		must(s.run("bash", "-c", command[1]))
	}
	return len(commands)
}

func TestTheCommandThatImportOffersSettlesEveryDoubt(t *testing.T) {
	s := newSite(t, 1)
	odd := s.save("Ann's $HOME `log`.csv", "Zeiten in MEZ\nZeit;Ann's \"id\" $x;p\n01/02/2024 12:00;A;1,5\n01/02/2024 12:00;B;2,5\n")
	plain := s.save("plain.csv", "time,q\n2024-02-01 11:00,3\n")
	_, err := s.run(binary, "import", "--label", "site=a b", plain, odd, "--db=farm")
	if s.runOffered(err) != 1 || strings.Contains(err.Error()[strings.LastIndex(err.Error(), "\n  "):], "plain.csv") {
		t.Fatalf("it offered: %v", err)
	}
	s.wantText(s.shardline("export", `p{site="a b",_db="farm"}`, "--format", "csv"), `""A""`, `""B""`, "2024-02-01T11:00:00Z")

	_, err = s.run(binary, "import", odd, "--dry-run", "--token", "not-for-logs")
	if offered := offeredCommand.FindString(fmt.Sprint(err)); offered == "" || strings.Contains(offered, "not-for-logs") {
		t.Errorf("it offered: %v", err)
	}
}

func TestAReplacementWithCutTimesLeavesNoOldPoint(t *testing.T) {
	s := newSite(t, 1)
	lines := func(value string, times ...int) (text string) {
		for _, at := range times {
			text += fmt.Sprintf("m a=%s,b=\"%[1]s\" %d\n", value, 1_700_000_000_000_000_000+at)
		}
		return text
	}
	must(s.client.Write(t.Context(), []byte(lines("100", 999, 1500, 2500, 3999, 4000)), client.WriteOptions{}))
	want := func(count, sum string) {
		t.Helper()
		s.wantText(s.shardline("aggregate", "a", "--functions", "count,sum", "--format", "csv"), ","+count+","+sum+"\n")
		s.wantText(s.shardline("aggregate", "b", "--type", "text", "--functions", "count", "--format", "csv"), ","+count+"\n")
	}
	_, err := s.run(binary, "import", s.save("cut.lp", lines("1", 1000, 2000, 3000)), "--replace", "--yes")
	s.wantText(fmt.Sprint(err), "in 2 series", "--cut-times", "nothing was stored")
	want("5", "500")
	s.runOffered(err)
	want("5", "203")
}
