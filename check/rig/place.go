package rig

import (
	"math"

	"github.com/shardline/shardline/internal/api/admin"
)

// placeBy has the devices placed by another label than they have. After every round of transfers it harms a replica
// of a group that gives in the next, or of the control group.
func (s *strike) placeBy() error {
	label := "board"
	err := s.awaitStatus(func(st *admin.Status) bool {
		if st.Placement.Label == label {
			label = "device"
		}
		return true
	})
	if err != nil {
		return err
	}
	if err := s.operate(s.ctx, s.spared[0], "admin", "place-by", label); err != nil {
		return err
	}
	for waiting, turn := math.MaxInt, s.random.IntN(len(harms)); ; turn++ {
		var replicas []string
		err := s.awaitStatus(func(st *admin.Status) bool {
			if st.Placement.Label != label || st.Placement.WaitingGroups >= waiting || st.Placement.WaitingGroups > 0 && !st.Placement.Transferring {
				return false
			}
			waiting = st.Placement.WaitingGroups
			replicas = st.Replicas[waiting*s.random.IntN(2)].Replicas // the control group comes first
			return true
		})
		if err != nil {
			return err
		}
		if waiting == 0 {
			return s.awaitStatus(settled)
		}
		if err := s.harmOne("place-by", replicas, turn); err != nil {
			return err
		}
	}
}
