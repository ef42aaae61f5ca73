package server

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestTokenFiles(t *testing.T) {
	spell := strings.NewReplacer("W=", "SHARDLINE_WRITE_TOKEN=", "R=", "SHARDLINE_READ_TOKEN=", "*", strings.Repeat("x", 16))
	for file, want := range map[string]string{
		"W=*1\nOTHER=1\n# W=*2\nR=*3\nW=*4==":       "{[*3] [*1 *4==] []}",
		"\ufeffexport W=\"*1\"\r\n\r\n  W='*2'\r\n": "{[] [*1 *2] []}",
		"": "no line", "R=*1": "no line", "W=short": "at least 16", "W=*1 # old": "blank", "W=\"*1": "quote", "W=*1\nR=*1": "must differ",
	} {
		tokens, err := ParseTokens([]byte(spell.Replace(file)))
		got := fmt.Sprint(tokens)
		if err != nil {
			got = err.Error()
		}
		if !strings.Contains(got, spell.Replace(want)) {
			t.Errorf("%q: got %s, want %s", file, got, want)
		}
	}
}

func TestExpiryIsReportedInTime(t *testing.T) {
	day := func(n int) time.Time { return time.Unix(0, 0).AddDate(0, 0, n) }
	for _, c := range []struct {
		life, age int
		problem   bool
	}{{825, 790, false}, {825, 800, true}, {825, 900, true}, {6, 4, false}, {6, 5, true}} {
		var held credentials
		held.certificate.Store(&tls.Certificate{Leaf: &x509.Certificate{NotBefore: day(0), NotAfter: day(c.life)}})
		if got := held.expiryProblem(day(c.age)); (got != "") != c.problem {
			t.Errorf("%+v: got %q", c, got)
		}
	}
}

// A file that is accepted gives sound tokens, and means the same when it is written out plainly.
func FuzzTokenFile(f *testing.F) {
	f.Add("\ufeffexport SHARDLINE_WRITE_TOKEN=\"0123456789abcdef\"\r\n# a remark\nSHARDLINE_READ_TOKEN='0123456789abcdef=='\n")
	f.Fuzz(func(t *testing.T, file string) {
		tokens, err := ParseTokens([]byte(file))
		if err != nil {
			return
		}
		var plain strings.Builder
		for role, list := range [][]string{tokens.Read, tokens.Write, tokens.Admin} {
			for _, token := range list {
				if len(token) < minTokenLength {
					t.Fatalf("%q gave the token %q", file, token)
				}
				fmt.Fprintf(&plain, "%s='%s'\n", TokenVariables[role], token)
			}
		}
		if again, err := ParseTokens([]byte(plain.String())); err != nil || fmt.Sprint(again) != fmt.Sprint(tokens) {
			t.Fatalf("%q gave %v, and then %v, %v", file, tokens, again, err)
		}
	})
}
