"""What agents and coordinators say to each other, and the sockets that carry it."""
