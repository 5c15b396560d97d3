//! Formats shared by compute nodes and store nodes.
