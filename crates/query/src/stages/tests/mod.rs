mod agreement;
mod proof;
mod rig;
mod shapes;
mod tpch;
