# Makes a program `launch` in this directory, which runs a script in an R that has RPostgreSQL.
# That is the machine's own if it has one. Otherwise Debian's packages are unpacked here, which needs no root.
set -eu
if Rscript -e 'library(RPostgreSQL)' >/dev/null 2>&1; then
    ln -s "$(command -v Rscript)" launch
    exit
fi
command -v apt-get >/dev/null || { echo "install R and its package RPostgreSQL" >&2; exit 1; }

mkdir -p apt/lists/partial apt/archives/partial
private_apt() {
    apt-get -qq -o Acquire::Retries=3 -o Debug::NoLocking=1 -o "APT::Sandbox::User=$(id -un)" \
        -o Dir::State::status=/dev/null -o "Dir::State::Lists=$PWD/apt/lists" -o "Dir::Cache=$PWD/apt" "$@"
}
# A source that has nothing of R's may be away.
private_apt update || true
private_apt install --download-only --no-install-recommends r-cran-rpostgresql libblas3 liblapack3
# The C library must be that of the machine's loader.
rm apt/archives/libc6_*.deb
for package in apt/archives/*.deb; do dpkg-deb --extract "$package" .; done
rm -r apt

home=$PWD/usr/lib/R
ln -sf Renviron.ucf "$home/etc/Renviron"
libraries=$(printf ':%s' "$PWD"/lib/*-linux-gnu "$PWD"/usr/lib/*-linux-gnu "$PWD"/usr/lib/*/blas "$PWD"/usr/lib/*/lapack)
cat >launch <<END
#!/bin/sh
export R_HOME='$home' R_SHARE_DIR='$PWD/usr/share/R/share' LD_LIBRARY_PATH='$home/lib$libraries'
exec '$home/bin/exec/R' --vanilla --no-echo --file="\$1"
END
chmod +x launch
echo 'library(RPostgreSQL, quietly = TRUE)' | ./launch -
