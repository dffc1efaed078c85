eagerpipe_add_library(traffic eagerpipe_base OpenSSL::Crypto)
