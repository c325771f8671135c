mod agreement;
mod proof;
mod rig;
mod series;
mod shapes;
mod spilling;
mod ties;
mod tpch;
