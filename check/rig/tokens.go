package rig

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// reload is longer than a node takes to notice that its token file has changed.
const reload = 3 * time.Second

func (c *Cluster) keys() string { return filepath.Join(c.opts.Dir, "keys") }

// readKeys gives the commands the settings in the token file, and the load its newest admin token.
func (c *Cluster) readKeys() error {
	settings, err := os.ReadFile(filepath.Join(c.keys(), "shardline.env"))
	if err != nil {
		return err
	}
	c.settings.Lock()
	defer c.settings.Unlock()
	c.env = slices.Clone(c.env)
	for line := range strings.Lines(strings.ReplaceAll(string(settings), `"`, "")) {
		c.env = append(c.env, strings.TrimSpace(line))
		if tokens, ok := strings.CutPrefix(strings.TrimSpace(line), "SHARDLINE_ADMIN_TOKEN="); ok {
			c.Client.SetToken(tokens[strings.LastIndex(tokens, ",")+1:])
		}
	}
	return nil
}

// rotateTokens replaces the tokens with no restart. It has no victims, so no failed request is excused.
func (s *strike) rotateTokens() error {
	old := s.shardline(s.ctx, "series", "--url", s.nodes[s.spared[0]].url)
	for _, step := range []string{"--add-tokens", "--drop-old-tokens"} {
		if err := s.command(s.ctx, "secure", "--out", s.keys(), step); err != nil {
			return err
		}
		s.sleep(reload)
		if err := s.readKeys(); err != nil {
			return err
		}
		s.sleep(time.Second) // for the requests that have the old token
	}
	if out, err := old.CombinedOutput(); err == nil || !strings.Contains(string(out), "token") {
		return errors.Join(err, fmt.Errorf("the old token was not refused: %.200s", out))
	}
	return nil
}
