package holder

// Room returns how many bytes of files this node could hold: those that it has, and its disk's spare space.
func (s *Store) Room() int64 {
	room := s.cfg.Space.Usage().Spare()
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, c := range s.copies {
		room += c.size
	}
	return max(0, room)
}
