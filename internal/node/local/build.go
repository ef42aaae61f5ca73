package local

import (
	"context"
	"fmt"
	"os/exec"
	"strings"
)

// Build compiles the shardline program to path. The working directory must lie in a checkout.
func Build(ctx context.Context, path string, tags ...string) error {
	build := exec.CommandContext(ctx, "go", "build", "-tags", strings.Join(tags, ","), "-o", path, "github.com/shardline/shardline/cmd/shardline")
	if output, err := build.CombinedOutput(); err != nil {
		return fmt.Errorf("build shardline: %w\n%s", err, output)
	}
	return nil
}
