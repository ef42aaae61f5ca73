package main

import (
	"strings"
	"testing"

	"github.com/alecthomas/kong"
)

func TestRetentionIgnoresNoFlag(t *testing.T) {
	for want, args := range map[string][]string{
		"one --match":     {"--match", "a", "--match", "b", "--keep", "forever"},
		"--keep is blank": {"--keep", ""},
		"--resume":        {"--match", "a", "--resume"},
	} {
		var cli commands
		_, err := kong.Must(&cli, environment, durations).Parse(append([]string{"admin", "retention"}, args...))
		if err == nil {
			_, err = cli.Admin.Retention.change()
		}
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gave the error %v", args, err)
		}
	}
}
