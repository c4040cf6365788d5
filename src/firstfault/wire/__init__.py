"""What agents and coordinators say to each other, and the sockets that carry it.

messages, frames           what is said, and its bytes
peers, credentials, tls    who is speaking, and the proof
connection, limits         one connection, and what it may cost
accepting                  how a crowd of callers gets in
network, pipe              between machines, and between one coordinator's processes
"""
