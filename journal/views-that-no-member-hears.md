# Views that no member hears

With two replicas of three cut off from the coordinators, a sit-out of the third stopped the job until
the cut healed. The guess was that ranks pass on regroups and not admissions. But an admission rides on
the vote. The cause was that only members passed views on, and here the only ranks that heard the view were
the ones that it dropped. With four replicas one member still heard it. A healing rank now tells its donor.
