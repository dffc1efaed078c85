extern "C" [[gnu::visibility("default")]] int get_library_build_number() {
  return BUILD_NUMBER;
}
