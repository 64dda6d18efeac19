"""Who may do what: groups' tokens, and the guard in front of coordinators and stores."""
