# Turns the npm package in this directory into a program `launch` that needs only the C library.
set -eu
tar -xzf ./*.tgz --strip-components=2 package/bin
for packed in ./*.br; do
    "$NODE" -e 'process.stdout.write(zlib.brotliDecompressSync(fs.readFileSync(process.argv[1])))' \
        "$packed" >"${packed%.br}"
done
for archive in ./*.tar; do tar -xf "$archive"; done
rm ./*.tgz ./*.br ./*.tar

echo "<fontconfig><dir>$PWD/fonts</dir><cachedir>$PWD/font-cache</cachedir></fontconfig>" >fonts.conf
cat >launch <<END
#!/bin/sh
LD_LIBRARY_PATH='$PWD/lib' FONTCONFIG_FILE='$PWD/fonts.conf' exec '$PWD/chromium' "\$@"
END
chmod +x chromium launch
