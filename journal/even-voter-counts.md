# Even voter counts

## What the simulator found
