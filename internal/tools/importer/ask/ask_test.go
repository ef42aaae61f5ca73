package ask

import (
	"math/rand/v2"
	"os/exec"
	"strings"
	"testing"
	"unicode"
)

func TestAShellGetsEveryArgumentBack(t *testing.T) {
	if _, err := exec.LookPath("bash"); err != nil {
		t.Skip(err)
	}
	pieces := append(strings.Split("'\"\\$`!*?~#&;|<>(){}[]=%, \t\n\x1b\u202eaä7-", ""), "\xff", "$HOME")
	r, args := rand.New(rand.NewPCG(1, 2)), make([]string, 2000)
	for i := range args {
		for range r.IntN(5) {
			args[i] += pieces[r.IntN(len(pieces))]
		}
	}
	line := ShellLine(args)
	got, err := exec.Command("bash", "-c", `printf '%s\0' `+line).Output()
	if err != nil || string(got) != strings.Join(args, "\x00")+"\x00" || strings.ContainsFunc(line, unicode.IsControl) {
		t.Errorf("%.300s gave %.300q, with the error %v", line, got, err)
	}
}
